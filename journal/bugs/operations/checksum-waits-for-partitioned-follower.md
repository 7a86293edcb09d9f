# `admin checksum` waited for a partitioned follower

Found by an independent model tester. It timed out while one follower was cut off from its peers.

**Cause.** It waited for every member that answered the tool, as did `admin snapshot`.

**Fix.** Both omit and name a node that lacks the checkpoint and is cut off: a member that knows no leader, or an observer
whose commit index stands still for 3 s. An observer never knows a leader, and this rule also works with one of 0.2.0.

**Cost.** That node is not compared, and neither is an observer that installs a snapshot for longer than 3 s.

**Tests.** `FaultToleranceTest.ChecksumAndSnapshotOmitAPartitionedFollower`,
`test_checksum_and_snapshot_omit_a_partitioned_observer`.
