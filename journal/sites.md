# Sites and leader priorities

**Problem.** With three near and two far voters 30 ms apart, a far leader raised the clients' p50 from 1.5 to 61 ms, and stayed. Elections
favored low ids, and a replacement gets a higher id, so after the near hosts were replaced the far site won 12 of 12 elections that
followed a crash. Three of five voters in one zone gave no warning. An independent model tester measured these on 0.3.0.

**Where the values live.** None of the rejected options was built.

| Option | Assessment |
|---|---|
| In the log, with the membership | One value for all, but a new entry and snapshot format that observers, archives and subscribers of 0.3.0 must read, and a command to change it. Only availability depends on these values, so they need no consensus. |
| Only in each node's file | Files differ. Two replicas could each prefer the other for ever, and the older members would not know a replacement's priority, which is the case that motivated this. |
| Each member tells all others | It wakes the idle connections between followers, which are then read in every poll. |
| **Each replica reports its own, and the leader relays them** | Chosen. A transfer compares two values that their owners state, and goes strictly upward, so it cannot cycle. It adds one frame per follower and election timeout, and none to a cluster without sites or priorities. |

**Return without churn.** The leader cannot see why a preferred voter lost leadership: a crash, a stalled disk or a failed election. So it
doubles its delay after every return, and forgets that once a return has lasted for 64 delays. The state is the giver's, since a voter
that crashes would lose its own. Each giver has its own count, so with several of them the first returns repeat.

A candidacy deposes the leader even if it fails. A voter that reaches only the leader looks healthy to it, and would cause an election at each
attempt. The existing commit notices serve as the probe: a follower that outranks its leader sends them, and reports who answers.

**Elections.** Priority orders the staggered timers, splits the range of the random one, and breaks the tie between two pre-candidates.
Refusing votes by priority was not considered further: it would block the only current log.

**A subscriber's site** is an environment variable, because one deployment setting then covers every language and command, and
`cluster.toml` stays identical everywhere.

**Tests.** `SiteScenario`, `PlacementTest`, `SiteSourcesTest`, and the random runs from seed 700,000.
