# An archive without its newest file passed for complete

Found by a model review of the journal's open limits. With one flipped bit in the previous file's trailer, `restore --to latest` succeeded without 541 commands.

**Cause.** 0.4.0 had deleted the checks of the last file's size, with their tests.

**Fix.** Both are back. Their fault was to refuse an intact archive that stopped just before a rollover, so the archiver now starts the next file as soon as one is full. A directory that
is named `*.incomplete-PID` counts as an interrupted backup, which covers those of 0.2.0.

**Not fixed.** An outdated copy of an archive, given `--to latest`, [equals a complete one](../../end-of-a-restore.md). A limit on the age of the last entry cannot tell it from an old archive or an idle
cluster, and `restore` has no address of the old nodes; `recover --from` is the command that asks them. `restore` now prints the last log time also when it succeeds.

**Tests.** `ArchiveTest.DamagedTrailerHidesNoMissingFile`, five more of a full last file, `.FullFileOfAnIdleArchiverHasASuccessor`, `.KilledBackupOfVersion02IsRecognizedByItsName`.
