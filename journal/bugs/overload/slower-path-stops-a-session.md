# A path that became slower stopped a session

**Found by** an independent model tester of the clients. No release had the bug.

**Symptom.** The cluster was idle in all cases.

| Trigger | `ok` per second | 0.4.0 | Now |
|---|---|---|---|
| After an outage of 0.4 s, the round trip is 150 ms | 6, for minutes | 3,000 | 2,970 |
| The same with 70 ms and 1% loss | 19 to 50 | 1,700 | 1,586 |
| A constant depth of 32, with 50 ms and 2% loss | 25 to 120, and refusals | No refusal | No refusal |

**Cause.** The session's target was 50 ms above the shortest delay that it had ever seen, and so below the new path's delay. Its limit fell to 1. Trials with a longer target failed on their own bursts, and every loss
restarted their timer, lowered the limit and counted as a rise of the backlog.

**Fix.** The target is 250 ms above the shortest delay, so an ordinary path never reaches it. The trials and the rules for losses and refusals are deleted. A delay that stays an eighth above the target for 5 s counts as the path's.
Waiting for the limit to reach its minimum instead left 38% refused on a path of 400 ms, because light sessions fell idle first, and forgot their limit.

| Rejected unbuilt | Why |
|---|---|
| Let the shortest delay expire | Sessions that share a queue then raise their targets in turn |
| Keep the short target while the session's rate holds | A heavy session loses rate to the others in any overload, and would lengthen the queue for all |
| Drain the queue to measure the path, as BBR does | Separate gateways do not drain at the same time |

**Cost.** A queue that the leader cannot see stays at about 250 ms instead of 60 to 150. Four `KnownIssue` tests of `overload_model_test.cc` and `overload_test.cc` keep the shorter limits. A path near the target itself [needed a further fix](path-near-the-target-stays-limited.md).

**Test.** `OverloadControllerFewGatewaysTest.PathThatIsSlowerAfterAnOutageCarriesTheWholeLoad`.
