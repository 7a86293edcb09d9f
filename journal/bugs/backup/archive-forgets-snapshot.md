# An archiver forgot the snapshot that a gap needs

Found by an independent model tester of the operator's tools. If it restarted before it had caught up, and its final
files had been moved, it never stored one.

**Cause.** Only the header of the first file after the gap showed the need. A corrupt header in any final file also
stopped the start.

**Fix.** A `.pending` file exists until the snapshot is stored, and a damaged final file is only logged.

**Cost.** None.

**Test.** `ArchiveTest.MissingSnapshotIsRememberedWithoutTheFirstFileAfterTheGap`,
`ArchiveTest.CorruptFinalFileDoesNotStopTheWriter`.
