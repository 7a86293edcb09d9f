# Log time lost the length of a pause

Found by an independent model tester of the ledger, and by one of recorded histories.

**Symptom.** After both followers were paused for 7 s and the leader killed, a hold with a timeout of 4 s was settled. Log
time moved in 16 of 41 random fault runs.

**Cause.** A follower took a notice's time as the time of its handling, however long it had waited in a socket. Votes had the
same fault.

**Fix.** Delay only lowers an offset, so a notice gives a lower bound. The follower's report now carries its monotonic clock,
from which the leader computes an upper bound. A notice whose bounds are over an election timeout apart is ignored, and
within the bounds the previous anchor decides. A vote's delay is bounded by the age of the ballot. Limiting the loss between
two notices to the slew rate would need no wire change, but a replica that is down for a whole slowdown would then undo it.
The cost is 8 bytes in each of two periodic frames. A leader of 0.2.0 sends no bound.
Ignoring notices [caused another bug](election-undoes-slowdown.md), and was replaced.

**Tests.** `LogTimeScenario.DelayedNoticeDoesNotMoveLogTime`, `ClockDelayTest`.
