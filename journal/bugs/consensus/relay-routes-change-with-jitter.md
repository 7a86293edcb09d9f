# Jitter changed the relay routes, and stalls ended the relaying

**Found by.** A model engineer's [runs on separate machines](../../overload-on-separate-machines.md).

**Symptom.** In an overload, the median commit rose from 12 to 40 to 165 ms every few seconds, and the leader then sent up to 2,200 bytes per entry instead of 730. It also left relayed replication 0.5 s after choosing it for 100 s.

**Causes.**

- A follower was replaced after two heartbeat intervals of silence, or at twice another's delay, and that network's jitter exceeds both. Counters showed up to 92 changes of route and 2,000 refused appends per second. Each rewind resent the entries in flight over the saturated link.
- One window of 100 ms at half of the highest rate counted as a lower load, which a stall of 50 ms causes.

**Fix.** The timeouts and the ranking allow for 8 times the fastest route's write delay, up to three quarters of the election timeout. The window is 1 s in periods of 10 s or more. The leader then sent about 730 bytes per entry throughout an overload.
The goodput and p99 did not change beyond the noise between runs, and the longer window's gain was not measured by itself.

**Cost.** While followers relay, the loss of all relays stops commits for that much longer: about 4 ms with writes of 0.5 ms, and at most 75. A long period ends up to 2 s after the load has fallen, instead of 0.2 s.

**Tests.** `RelayScenario.JitterOfASlowNetworkChangesNoRoute` and `RelayScheduleTest.StallAndItsBacklogDoNotEndALongPeriod`. `LoadThatFallsBelowHalfEndsTheRelaying` now expects the longer window.
A model reviewer who did not write the change found that justified: after 100 ms, a stall and a lower load look the same. `LoadThatFallsBelowHalfEndsAShortPeriodSooner` keeps the 100 ms for the periods that still have it.
