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

**Test.** `SaturatedLinkScenario.SteadyDeliveryBehindAQueueCausesNoElection`. `KnownIssueLeaderWithTheOnlySaturatedLinksKeepsLeading` is the expected failure for the cost.
