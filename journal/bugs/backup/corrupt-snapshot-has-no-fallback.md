# `restore` ignored an intact copy of a corrupt snapshot

Found by an independent model tester of the recovery tools. It failed although another source had that snapshot, or every entry.

**Cause.** Only the last snapshot at or below `--to` was tried.

**Fix.** Each copy at that index is tried, then older snapshots, and then index 1. The corruption is an error only if the entries do not reach its index.

**Tests.** `RecoveryEvidenceTest.OtherSourceReplacesACorruptSnapshot`.
