# A file shorter than its header blocked every restore

Found by an independent model tester of the backup tools. `restore` failed even with a `--to` that the other directories reached,
and `recover` deleted its output.

**Cause.** Opening the file threw before the other files were read.

**Fix.** It counts as a damaged end, which matters only once the other files are exhausted. Without `--to` that is still an error,
since the file may have held any number of entries. `recover` has no `--to`, so it restores up to the index that the error names,
and then fails with that error.

**Cost.** In that case `recover` replays the log twice.

**Tests.** `ArchiveTest.FileShorterThanItsHeaderMattersOnlyBeyondTheOtherFiles`, `SalvageTest.ArchiveWithoutItsNewestFileFailsACompletedRecovery`.
