# The trial of a recipient behind a slow link delayed commits

**Found by.** An independent model tester of the [fix for slow relays](slow-relay-delays-commits.md), by reading it.

**Symptom.** Three voters relayed, and the leader's link to one follower had a delay of 600 ms. Whenever all writes rose to 20 ms, commits stopped for 72 to 312 ms. Before that fix, the gaps were 22 to 66 ms.

**Cause.** The slow follower was fast through its relay, so the rise started its trial. A trial swapped the two routes, which put the healthy follower behind the slow link until the leader saw the relay fail.

**Options.** A backoff makes such trials rarer, but also delays those that help. The pacer's round trip excludes the disk, but takes up to 10 s to rise with one synchronous client.

**Fix.** A trial sends directly to both, until the recipient's first sample completes or exceeds the relay's delay. The routes change only if that sample is less than half the relay's delay. The gaps were then 21 to 81 ms.

**Cost.** The leader sends one more copy for about one such delay, at most once per second and recipient. On a simulated saturated link with bursts, the longest waits changed by at most 1 ms, of 3.5 to 37 ms.

**Test.** `SlowMinorityScenario.TrialOfARecipientBehindASlowLinkDelaysNoCommit`. `RandomFaultsOfAMinority` still passes 400 seeds.
