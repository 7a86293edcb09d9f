# The directory of a killed backup restored

Found by an independent model tester of the backup tools. SIGKILL left `NAME.incomplete-PID`, which sorts last among the backups.
`restore` and `read-archive` exited with 0 for it, with 1,028 of 6,000 acknowledged deposits. `ledger list --archive` also accepted one.

**Cause.** A backup records its last index at the end. Until then the field was 0, as in an archive, which may end at any index.

**Fix.** A backup creates each `.entries` file with the last index 2^64 - 1, which no entries reach. Unlike a check of the directory's
name, that survives a copy. The files that move to `before-N` get 0, since they are an archive.

**Cost.** One more sync for each file in `before-N`. The format version is unchanged.

**Limits.** The files that a killed backup of 0.2.0 left are still those of a valid archive.

**Tests.** `IncompleteLogTest.KilledBackupRestoresOnlyToAnExplicitIndex`.
