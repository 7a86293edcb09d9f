# An upgrade into another time namespace moved log time ahead

Found by an independent model tester of log time.

**Symptom.** A follower and the leader of 0.2.0 were killed, and the follower started as 0.3 with a monotonic offset of 10 days. A hold
of 7 days expired.

**Cause.** A marker of 0.2.0 has no [namespace offset](bug-log-time-in-time-namespace.md), and was taken to be from the same namespace.

**Fix.** Its anchor is discarded if it is over 5 s ahead of the wall clock, or ahead at all in a namespace with a positive offset. This
cannot move log time ahead: a replica discards its anchor only for a wall clock that is behind it.

**Cost.** If all voters of an election were upgraded at once, with clocks that far behind, log time loses the outage, as after a reboot.

**What remains.** A move into a namespace without a positive offset, from one up to 5 s lower, is taken for elapsed time. So is any
move if the wall clock is ahead by as much. The marker has nothing else to tell them apart.

**Tests.** `LogTimeScenario.UpgradeIntoAnotherTimeNamespaceDoesNotMoveLogTime`.
