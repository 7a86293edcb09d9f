# `admin snapshot` waited for a partitioned replica

**Found by.** An independent model tester of [snapshot confirmation](../state-machines/unconfirmed-snapshot.md), which introduced it.

**Symptom.** A follower with an embedded state machine was partitioned between the checkpoint and the confirming result record. The command
failed at its timeout and named no node.

**Cause.** It omitted a partitioned node only if that lacked the checkpoint, but the snapshot also needs the record.

**Fix.** It also omits a partitioned node that is saving a snapshot and is behind the leader's commit index.

**Cost.** Such a node is omitted even if it could finish, as with a built-in state machine.

**Test.** `EmbeddedSnapshotTest.CommandOmitsAPartitionedReplicaThatAwaitsItsResultRecord`.
