# `admin checksum` omitted a node that had reported its checksum

**Found by.** A review of [the fix for `admin snapshot`](snapshot-command-awaits-partitioned-node.md), which introduced it.

**Symptom.** A partitioned node that had the checkpoint and was saving a snapshot was omitted, so a different checksum would not fail the command.

**Cause.** Both commands shared the rule, but a checksum needs no later result record.

**Fix.** The rule applies only to `admin snapshot`.

**Cost.** The command again waits for such a node to finish writing its snapshot.

**Test.** `EmbeddedSnapshotTest.ChecksumCommandIncludesAPartitionedReplicaThatAwaitsItsResultRecord`.
