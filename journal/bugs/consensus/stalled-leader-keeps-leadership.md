# A leader that could not commit kept leadership

Found by an independent model tester of the core. With one dead link and a hung disk at the leader of three replicas,
nothing committed for as long as the stall lasted, although the other two were healthy and connected. Five voters did the
same when the leader reached only two followers, and one of those stalled.

**Cause.** Check-quorum counted responses, which never wait for the disk. A transfer needed commits without the leader.

**Fix.** `ProgressMonitor` makes the leader step down 700 ms after the start of the write, if the voters that are not known
to be stalled are a majority. A report from followers that hear a candidate would avoid useless elections, but misses a
link that fails only towards the leader, so it was not built. A receipt by a stalled voter does not count as a delivery, so a
lossy link in place of the dead one also ends the leadership.

**Cost.** This leader could not tell a voter that is down from one behind a dead link, so the report was
[built later](step-down-without-successor.md).

**Tests.** `ProgressScenario.LeaderWithAStalledDisk*` and `LeaderThatNeedsAStalledFollowerIsReplaced`.
`UniformlySlowDisksCauseNoElection` and `MajorityThatNeedsASlowDiskHoldsAtMostOneElection` bound the cost.
