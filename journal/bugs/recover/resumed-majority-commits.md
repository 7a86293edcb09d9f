# A paused majority committed before the seal reached it

Found by an independent model tester of the operator's tools. Two of three voters were paused during `recover`. On resuming, they acknowledged up to 12 posts.

**Cause.** A restarted majority needs an election, which is slower than the seal. A resumed leader needed none.

**Fix.** After a gap of 5 s between two cycles, the least for which `recover` waits for a silent host, a leader steps down, and any replica forgets the successor and restarts its election timer.
The first attempt also ended a candidacy and a follower's leader, which five tests of paused replicas forbid.

**Cost.** If all voters pause for 5 s, an election follows. **Limit.** A suspended virtual machine whose monotonic clock stops sees no gap, and a candidate that was paused during its election races the seal.

**Tests.** `DisasterScenario.PausedMajorityCommitsNothingWhenItResumes`.
