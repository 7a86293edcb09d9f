# The history index filled a small volume before its first compaction

**Found by.** An independent model tester of [the earlier fix](history-index-fills-volume.md).

**Symptom.** On 400 MiB, after 90 s at 50,000 commands/s, the index had 317 MiB and the events 4 MiB.

**Cause.** A compaction starts only after 12 write buffers of 64 MiB, whose files take about 400 MiB. Indexing waits only while one runs.

**Fix.** A write buffer has a 64th of the volume, from 1 to 64 MiB. Nothing changes from 4 GiB on.

**Test.** `test_index_is_compacted_before_it_fills_the_volume`.
