# A corrupt block that a snapshot covered made the replica damaged at its next start

**Found by.** An independent model tester of the core.

**Symptom.** Two of three replicas each repaired a flipped bit with a snapshot, and stayed verified. After a restart of
all three there was no leader.

**Cause.** Recovery read from the start of the segment that holds the snapshot's index, and stopped at the first invalid
batch.

**Fix.** While the log has not reached the snapshot, the scan continues at the next intact batch of the segment, if that
starts at or below the snapshot's index + 1. This is the rule by which it already chooses its first segment. Such a gap
is never a torn write, because a snapshot covers only durable entries.

A related lead is left as it is: a covered block that fails two reads in a row drops the older entries from the node's
retained range until a restart. No answer is wrong, and consumers continue at another node.

A segment with a corrupt first header takes its sequence number from its next intact header. A corrupt last batch is
accepted if its header, or the last index that the marker now holds, shows that the snapshot covers it.

A restart without a later batch lost that index, so the marker now starts with it, and `metadata.start` keeps it across a reboot.

**Cost.** After an install with no later batch, a start reads the rest of one segment. If 0.2.0 made the last start, or the node is
an observer that has rebooted, nothing has the index. A corrupt last header then means damage: it may have been that of a batch
above the snapshot.

**Tests.** `CoveredCorruptionTest`, `DirectoryCheckTest.CorruptHeaderOfALastBatchFromBeforeTheLastStartIsDamageUnlessASnapshotCoversIt`.
