# A rolling restart cleared the archive's warnings

Found by an independent model tester of the operator's tools. With a gap and a dead archiver, `status` had no warning
once every replica had restarted.

**Cause.** The archiver's report was kept only in memory.

**Fix.** Each replica saves it in `metadata.archive`: the first report, each change of the gap, and the last one before
a silence. The marker would not survive a reboot, and a log entry would let a subscriber write the log.

**Cost.** One small synced write every 10 minutes. Retiring an archiver now takes the deletion of that file.

**Test.** `DisasterTest.ArchiveGapIsReportedAcrossRestartsUntilItsFileIsDeleted`.
