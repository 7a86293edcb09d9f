# `admin checksum` waited for a partitioned follower

Found by an independent model tester. It timed out while one follower was cut off from its peers.

**Cause.** It waited for every member that answered the tool, as did `admin snapshot`.

**Fix.** Both omit a member that lacks the checkpoint and knows no leader. Their output lists the nodes that they cover.

**Cost.** That member is not compared. A partitioned observer is still waited for.

**Test.** `FaultToleranceTest.ChecksumAndSnapshotOmitAPartitionedFollower`.
