# A former leader with a stalled disk reported itself as isolated

**Found by.** An independent model tester of the fixes for 0.3.0.

**Symptom.** It answered all four other voters, but was left out. Two of them had old disks, and a balance of 105 became
5.

**Cause.** Its last requests as the leader had gone unanswered. It could not campaign, so no response corrected that.
The simulator missed it because its fault for several old disks ends all stalls.

**Fix.** A replica reports isolation only after it has sent requests for `recovery_timeout_ms`, and while it still does.

**Cost.** None.

**Tests.** `RecoveryRuleScenario.FormerLeaderWithAStalledDiskIsWaitedFor`.
