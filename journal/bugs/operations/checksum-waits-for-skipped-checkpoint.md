# `admin checksum` waited for a node that could not answer

Found by an independent model tester of the operator's tools. A follower installed a snapshot above the checkpoint, and the command kept waiting, without output. The tester also suspected diverged nodes and stalled disks.

**Cause.** The command appended one checkpoint. A node that installs a later snapshot skips it, and a diverged one never reaches it.

**Fix.** It appends another checkpoint when a node has skipped the last one. It and `admin snapshot` fail at once on a diverged node. They name a node with a stalled disk, but keep waiting, because omitting it after a short stall would weaken the comparison.

**Cost.** One more status request to each awaited node in each poll.

**Tests.** `OperatorCommandTest.ChecksumIncludesANodeThatSkippedTheCheckpoint` and `EmbeddedSnapshotTest.CommandsNameADivergedReplica`.
