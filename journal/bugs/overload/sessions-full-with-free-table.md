# `sessions_full` with a nearly empty table

Found by an independent model tester of requests. At 2,000 short sessions per second, some were refused while 52 of
4,096 were open.

**Cause.** While registrations overlapped, the leader's count of sessions in flight rose with each one, and fell only
for an eviction.

**Fix.** Every close entry lowers the count, so it is exactly the table's occupancy at the end of the log.

**Cost.** None.

**Tests.** `SessionEvictionScenario.CloseFreesItsSlotWhileARegistrationIsInFlight`.
