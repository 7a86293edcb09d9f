# An interrupted recovery started as an empty cluster

Found by an independent model tester of the operator's tools. After SIGTERM, `flatlog cluster` formatted the new
directory and answered balance 0 instead of 100.

**Cause.** `cluster.toml` existed long before the data, and only exceptions removed it. A failed `restore`, and `recover
--hosts`, left the same state.

**Fix.** Both commands first save `.restore-intent` next to the configuration, and `format` refuses while it exists.
Deleting the directory on a signal, or building it under another name, would not do: `flatlog cluster` creates an empty
cluster in a directory that is absent.

**Cost.** After a failed `restore`, that file must be deleted to start an empty cluster instead.

**Test.** `IncompleteLogTest.UnfinishedRecoverOrRestoreCannotBeFormatted`.
