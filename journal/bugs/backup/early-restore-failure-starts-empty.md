# A `restore` that ended early left an empty cluster

Found by independent model testers of interrupted commands and of the operator's tools. After a signal while it listed its sources, a usage error, or any failure beside a read-only
`cluster.toml`, `flatlog cluster` served an empty ledger.

**Cause.** The intent was saved after the sources were opened, and a failure to create it was ignored.

**Fix.** It is saved right after the configuration is loaded, and after a usage error. If that directory is read-only, it goes to the state directory.

**Limit.** A `restore` that is killed before it has read `cluster.toml` equals one that never ran.

**Tests.** `RecoveryEvidenceTest.UsageErrorOfRestoreBlocksAnEmptyCluster`, `.InterruptedRestoreBlocksAnEmptyCluster`, `.IntentInTheStateDirectoryBlocksAnEmptyCluster`.
