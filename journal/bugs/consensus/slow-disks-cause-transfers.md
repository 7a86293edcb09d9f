# Disks that were all slow caused repeated transfers

**Found by.** An independent model tester of the availability fixes. With every write at 600 ms, 12 to 22% of its probes found no
serving leader, against 6% with 0.2.0. In the simulator, with the leader at 650 ms, 247 of 400 probes found none on that replica.

**Cause.** A leader whose write had stalled began a transfer as soon as the followers finished theirs, however slow those were. It refuses commands
meanwhile, and a transfer now waits for slow writes.

**Fix.** A stall causes a transfer only if some follower has not stalled recently, as for a step-down.

**Cost.** Among slow disks, a leader whose disk hangs stays until half of its ring is full. The followers commit without it.

**Test.** `ProgressScenario.SimilarlySlowDisksCauseNoTransfer`.
