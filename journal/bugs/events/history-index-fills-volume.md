# The history index filled the volume

**Found by.** An independent model tester of the event server.

**Symptom.** With short commands and default options, an instance on 4 GiB exited with `ENOSPC` within 2 minutes.

**Cause.** The retention counted only the events. RocksDB let the keys of deleted events triple the index, and allocated each compaction's output in
advance.

**Fix.** A full compaction starts once the index has doubled, and nothing is allocated in advance. The default retention also keeps the events and the
files of `history/` within seven eighths of the volume. An explicit `--retention-mib` is unchanged.

**Rejected.** Deleting events when the free space is low would let any other program's files delete them. Counting the index toward the half would
delete events that fit.

**Test.** `EventStoreTest.DefaultRetentionLeavesSpaceForTheIndex`.
