# A failed `recover` deleted the only copy

Found by an independent model tester of the recovery tools. A survivor with a stalled disk stopped while the data directories were written.
`recover` deleted its complete backup, and the advised retry succeeded without 200 acknowledged posts.

**Cause.** One cleanup removed `--directory` after every exception.

**Fix.** The cleanup removes only the new cluster's files, and the error names the backup for `--from`. The restore intent stays, so `flatlog cluster`
creates no empty cluster there. The same mistake was in three more places: `backup` deleted its incomplete directory after an error without a majority, and after
a signal with `--lost-replicas`, and two messages advised deleting what an earlier run had left.

**Cost.** A retry needs a new `--directory`, and the space of a second backup.

**Tests.** `RecoveryEvidenceTest.FailedRestoreKeepsOnlyTheBackup`, `DisasterScenario.FailedRecoveryKeepsItsBackupAndEndsItsSeal`.
