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

## Latency with sites 1 ms apart

`workloads/sites.toml` [benchmarks](../docs/operations/benchmarking.md) 2 + 2 + 1 voters that are 1 ms apart, and cuts off one site at a time. These are 7 s of its traffic on `emulated`, which is not
durable, on one 32-core AMD EPYC virtual machine. Each row is the quietest of three runs; the others had up to 30 s of steal time, and a p99.99 of up to 67 ms.

| Round trip between sites | Case | Steal time of the run, s | p50 / p99 / p99.9 / p99.99, µs |
|---|---|---|---|
| 0 | No fault | 0.06 | 95 / 184 / 215 / 246 |
| 0 | A follower's site of two voters is cut off | 0.06 | 102 / 201 / 255 / 326 |
| 1 ms | No fault | 9.5 | 1,147 / 1,262 / 1,311 / 1,425 |
| 1 ms | A follower's site of two voters is cut off | 9.5 | 1,204 / 2,179 / 4,719 / 5,931 |

The distance adds 52 µs more than its round trip to the median, and 179 µs to the p99.99. Of the 52, about 11 lie between the append and the commit, where the emulated delay and the
[spacing of batches](../docs/internals/replication.md#batches) are. The rest is in the workers and the generator. With a site of two voters lost, every commit needs all three others, so no stall of theirs is hidden.

In one run at the peak with 2.7 s of steal time, a follower's site of two voters was cut off for 300 s, at a round trip of 1 ms. It had no election and no miss. Its p50 / p99 / p99.9 / p99.99
were 1,147 / 1,278 / 1,368 / 5,702 µs, and the slowest request took 13 ms. The median second had a p99.99 of 1,401 µs, and `flatlog stalls` named 7 follower pauses of up to 9 ms. The two voters
caught up 4.9 and 6.2 s after the partition ended.

## Why a lost site lengthens the tail

With all voters, a commit depends on one thread, for the two thirds of the time that it is inside a poll. With a bare majority it also depends on the leader's log writer, up to two peer threads, and two threads of each follower,
all of the time. That is about 11 times the exposure to the host's stalls. A trace of the scheduler in a run with a lost site shows whose stalls those are:

| Run of 9 to 30 s, 1 ms apart | Steal time, s | p50 / p99 / p99.9 / p99.99, µs |
|---|---|---|
| No fault | 0.05 | 1,114 / 1,229 / 1,327 / 1,704 |
| A site of two voters is cut off | 0.09 | 1,114 / 1,212 / 1,286 / 1,524 |
| The same, with the trace | 13.4 | 1,172 / 1,720 / 4,325 / 7,700 |

These runs alternated the variants below, so they are not the default's figures. In the last, no thread of the guest took a replica's CPU for 1 ms, and the slowest 0.1% waited 5.5 ms for their commit. So the hypervisor
causes the tail, and without steal time a lost site adds nothing to it.

| Option | Outcome |
|---|---|
| Standby threads for the log writers and the peer agents | Not built. A lock is never taken from its holder, and these threads work for 60 to 100% of the time, so by that estimate the exposure would fall by a third. The run of 300 s needs a factor of ten or more. |
| The generator polls a group only when its oldest request can have a reply | Kept, and a gain of the instrument: p50 1,109 instead of 1,136, and p99 1,217 instead of 1,253. It changes nothing without the distance. |
| Half of the [interval between batches](peer-batching.md); none | p50 −12 and p99 −10 to −18; −11 to −14 and −9 to −19. Not kept: it doubles the packets between sites, and p99.99 stayed above 1,250. |

**What stands in the way of the round trip plus 250 µs:** that is the target without sites, which is [barely within reach](slowest-requests.md), and a request that takes 1.1 ms meets the host's periodic pauses at more of its stages.
