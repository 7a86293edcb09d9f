# `recover` dropped the nodes' directories

Found by an independent model tester of the runbook. The new `cluster.toml` had no `data_directory`, so the restored logs were on
the hosts' system disks.

**Cause.** Only the cluster's keys were inherited.

**Fix.** With `--hosts`, a node takes both directories from the old node on its host, or else from one whose host is not reused. Ids
do not decide, since survivors get new ones. Without `--hosts`, the old nodes may still run on the same host, so the data stays in
`--directory`.

**Cost.** If two nodes on one host would share a directory, `recover` refuses until `--set` names another.

**Test.** `IncompleteLogTest.RecoverKeepsTheDirectoriesOfEachHost`.
