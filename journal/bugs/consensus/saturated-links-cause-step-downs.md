# Uniformly saturated links caused step-downs

Found by an independent model tester of consensus. With all peer links at 10 Mbit/s and 15,000 commands/s, leaders stepped
down two or three times, which helped nothing. 0.2.0 did not.

**Cause.** The [check for late deliveries](lossy-leader-keeps-leadership.md) included an entry's time in the leader's own
queue, although entries arrived steadily.

**Fix.** The limit of 700 ms applies only if a follower has also received no entry for 150 ms, as during a TCP retransmission
timeout. Otherwise it is 11.2 s.

**Cost.** A leader whose own links are slow but steady leads until its queue takes 11.2 s. It sees the same responses whether
the links between its followers are fast or equally slow. So do the followers, because those links carry no entries until an
election. Only a bandwidth probe or a trial election could tell, and both add load to links that may be saturated.

**Four failed attempts** at that cost, each implemented and run in the two scenarios below. The table counts the leaders in 20 simulated seconds, at twice the links' rate.

| Rule | Only the leader's links are slow | All are; 3 voters | All are; 5 voters |
|---|---|---|---|
| The current one | 1 | 1 | 1 |
| A replica's first step-down needs a queue of 700 ms | 2, after 1.6 s | 3 | 25 |
| The same, unless it was elected with late uncommitted entries | 2, after 1.6 s | 2 | 13 |
| At 700 ms, it offers leadership to a successor that probes its own links | 2, after 1.6 s | 3 | 48 |
| The first step-down needs 2.8 s | 1 | 1 | 1 |

Each rule that replaces the slow leader triples the commit index there, from 510 to 1,658, and brings back the elections of this bug. The probes are small, so they pass an idle slow link as they pass a fast one.
The last rule changed nothing, because the client's window of 64 commands keeps the queue below 2.8 s. So a leader may never reach 11.2 s either.

**Test.** `SaturatedLinkScenario.SteadyDeliveryBehindAQueueCausesNoElection`. `KnownIssueLeaderWithTheOnlySaturatedLinksKeepsLeading` is the expected failure for the cost.
