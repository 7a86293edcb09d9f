# A restart made a dead archiver look alive

Found by an independent model tester of a production deployment. The alert and the warning ended for 30 s after any
replica's start.

**Cause.** A node without a report gave the time since its start as the age, and all readers took the minimum.

**Fix.** A node reports whether it knows the time of a report, and the time since a start counts only if no node does.
After 10 s of silence a replica saves the last report's wall time and index in `metadata.archive_silence`, so the age
and the lag outlast a restart of all replicas. Saving the time of every report would cost a sync every 2 s. A file of
its own keeps `metadata.archive` readable by 0.4.0.

**Cost.** One small synced write at the start and at the end of a silence.

**Test.** `ArchiveMonitorTest.RestartKeepsTheAgeAndTheLagOfASilentArchiverOnly`,
`StatusHealthTest.RestartedReplicaDoesNotHideAStoppedArchiver` and `alerts_test.yml`.
