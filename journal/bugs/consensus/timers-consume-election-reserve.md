# Timers consumed the followers' election reserve

Found by an independent model tester of the core.

**Symptom.** Both followers' snapshot volumes were full, and holds kept expiring. Their logs reached 0 free bytes, so the next leader
could not commit its first entry, and served no reads.

**Cause.** The no-ops for timers, the closing of expired sessions and the idle no-op tested only the leader's own log.

**Fix.** They need space on a majority, as commands do. Cost: timers and the expiry of sessions wait while commands are refused.

**Test.** `ProgressScenario.TimersLeaveTheElectionReserveOfFollowersFree`.
