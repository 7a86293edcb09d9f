# The history index filled the volume

**Found by.** An independent model tester of the event server.

**Symptom.** With short commands and default options, an instance on 4 GiB exited with `ENOSPC` within 2 minutes.

**Cause.** The retention counted only the events. RocksDB let the keys of deleted events triple the index, and allocated each compaction's output in
advance.

**Fix.** A full compaction starts once the index has doubled, and nothing is allocated in advance. The default retention also keeps the events and the
files of `history/` within seven eighths of the volume. An explicit `--retention-mib` is unchanged.

Indexing waits while a compaction runs and the index exceeds two fifths of the volume. A compaction uses up to four threads.

**Failed attempt.** Without those two the case passed, but at a load average of 70 the compactions were slower than the insertions. After 260 s the index
had 3,232 MiB and the events 193 MiB. With them, on an equally loaded machine, the events kept at least 1,460 MiB.

**Rejected.** Deleting events when the free space is low would let any other program's files delete them. Counting the index toward the half would
delete events that fit.

**Tests.** `EventStoreTest.DefaultRetentionLeavesSpaceForTheIndex`, `HistoryIndexTest.IndexAboveItsPartOfTheVolumeWaitsForARunningCompaction`.
