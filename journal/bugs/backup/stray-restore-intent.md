# A refused `restore` left `.restore-intent`

Found by an independent model tester of the backup tools. The file then blocked `format` and `cluster` with a message about a
restore that had never begun.

**Cause.** `restore` took a configuration for a new one if no data directory existed. That is also true of an old cluster whose data
is elsewhere, and false for a new one with empty volumes, which an early failure left unprotected.

**Fix.** An early failure saves the file only if the configuration does not have the backup's cluster id, and every node passes
the checks of a restore.

**Cost.** None.

**Tests.** `IncompleteLogTest.RestoreOfAUsedConfigurationSavesNoIntent`, `.FailedRestoreOntoAnEmptyVolumeCannotBeFormatted`.
