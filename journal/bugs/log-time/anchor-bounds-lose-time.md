# Stricter rules for clock anchors lost time, and were reverted

Found by an independent model tester of log time, as five regressions of commit 34bb954.

**What was tried.** That commit addressed [missed slowdowns](missed-slowdown-taken-for-delay.md),
[outdated anchors](outdated-anchor-undoes-slowdown.md), [namespaces in upgrades](log-time-jumps-in-upgrade.md) and
[pauses beside 0.2.0](log-time-behind-in-upgrade.md). It used an anchor only as far as it could prove that the anchor was not ahead.

| Rule | History | Symptom |
|---|---|---|
| Only anchors of one term correct each other | A partition starts within a round trip after an election, and delays the first notice with a bound | Log time loses the partition: a hold of 9 s was settled after 11.6 s |
| A doubtful anchor of 0.2.0 is only an upper bound | In a namespace, with wall clocks 1 h ahead, all voters return to 0.2.0 before an election. It reads the bound as no anchor | A step of 599 s: a hold of 300 s expired after 0.8 s |
| The same | All voters are down for 10 s in an upgrade without a namespace, with wall clocks 30 s behind | A hold of 4 s was settled after 10.4 s |
| The same | A voter misses a forward step before an upgrade in a namespace, so its bound is too low | A hold of 4 s was settled after 10.5 s |
| An anchor that is older than the last entry gives only an interval | A voter keeps its anchor through a return to 0.1.2, which appends nothing while idle | The next upgrade loses the idle time above 10 minutes |

**Cause.** Each rule also distrusts exact anchors, and what replaces them, a late frame or the wall clocks, can be wrong by more.

**Fix.** The commit is reverted. The first regression needs only an election and a partition, and has no bound. The bugs that it had fixed need
a slowdown, a slow link, a time namespace or a member on 0.2.0.

No part was kept, because each is worse in some history. The time since the last slowdown, even across terms, assumes half speed before it:
a slowdown of 10 ms that ends 5 s after a member's anchor lets a pause lose 5 s, where the error is now 10 ms. Raising a late anchor within its
reported lag also admits a voter that missed a slowdown. Correcting a notice of 0.2.0 has no upper bound, so it keeps a follower ahead of a
leader whose monotonic clock was suspended.

**Cost.** Those four bugs stayed open in 0.3.0, until [every anchor became a lower bound](../../log-time.md#every-anchor-a-lower-bound).

**Test.** `ClockDelayTest.NoticeThatAPartitionDelayedDoesNotReplaceTheCommittedAnchor`.
