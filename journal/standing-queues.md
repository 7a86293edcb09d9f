# One control for every queue

This first replaced [admission by measured delay](overload.md) and [its detector](overload-detection.md). It did worse for the leader's own queues, so [those are back](bugs/overload/limits-slower-than-the-interval.md),
and the sessions' limits now cover only the other queues. Model figures are from `tests/simulation/overload_model.h`, at a tenth of
production's rates and gateways. Real ones are from a shared 32-vCPU machine with five replicas and 2,000 separate gateways, on `emulated`, which is not durable. Times are in ms.

## Problem

The leader inferred an overload from four signs, and stated a request interval. It could not see a queue [in the network](bugs/overload/saturated-link-queues-silently.md),
[in a paused connection](bugs/overload/few-connections-queue-silently.md) or [among queries](bugs/overload/slow-queries-queue-silently.md). A rate also bounds no queue: when the
capacity fell, the wait grew until the next interval arrived through that same queue. And it refused idle sessions, which narrowed a promise.

## Choice

Each session limits its unfinished requests. A limit of requests bounds the queue by itself, needs no feedback to stop, and is never 0. The leader has the same detector,
because it has 2,000 times the samples, and refuses only clients that have no limit.

| Option | Why not |
|---|---|
| Refuse while the oldest request is older than a threshold | Unbuilt. A session then accepts for that time and waits for the replies, so the delay is the threshold times the overload's factor |
| CoDel's interval alone, 100 ms | Unbuilt. It refuses the backlog of a 40 ms stall from 72% of the capacity on, and the first 150 ms of a surge decide its p99 |
| Credits from the leader, as in Breakwater | Unbuilt. The leader does not see the network |
| Only the sessions detect | A session with 1,500 requests/s needs about 100 ms to tell a surge from a dip |
| A limit whenever a queue stands | It refuses pipelined callers, whose queue stands by choice. Their backlog never rises twice, so the limit waits for four rises |

## What went wrong

| Fault | Evidence | Change |
|---|---|---|
| A delay above 200 ms counted as a queue | Model: a round trip of 250 left 10 to 50% of the goodput for seconds | Only growth after the first step counts, or an overflow |
| Two rising periods counted as growth | Model: 173 refusals when writes went to 40. Simulator: refusals with writes of 150 | The growth must reach 50, plus twice the gap between completions |
| The leader took the top of a spike for the path | Model, a quarter of the capacity: p99 600 for 3 s | The delay must be steady for three times its length |
| The leader refused all late requests above a share of the present rate | Model, saturated workers: the goodput fell to 2% | The share is one of the overload's highest rate: 49% |
| The leader's refusals hid the queue from the sessions | Model: it refused 15,000/s for good | A refusal counts as a rise |
| The leader's target applied to the whole delay | 3,000,000/s: its own queue vanished, it stated no target, and p50 was the sessions' own 10 | It applies to the leader's part |
| A large surge was seen only after its delays had grown | Model, ten times the network's capacity: p99 1,624 | A session also predicts the wait from its backlog: 705 |
| Sessions at a limit of 1 took the queue for a slower path, and raised their targets in turn | A link of 400 Mbit/s: p99 rose from 21 to 66 in 8 s. Model: to 367 | A longer target is a trial, which a growing delay ends |
| A target of six times the shortest delay was a slow network's ordinary delay | Separate machines: refusals at 120,000/s, which 0.4.0 carried. A change of the load generator caused most of that loss | Up to 16 times, and at least 50 for a session |

An independent model tester compared the first version with 0.4.0, on three replicas with a capacity of 20,000/s:

| Regression | First version | Change | Now |
|---|---|---|---|
| A gateway beside a caller with 4,000 requests in flight | 91% refused, which shortened nothing | A session judges only the wait outside the log, and the leader states no target below 12 connections | None refused |
| Four sessions at twice the capacity, which needs a deep pipeline | 12,000/s; 0.4.0 had 20,700 | The same | 16,200 and 20,600 |
| A burst after an overload and a pause | 188 of 200 refused | The limit ends after 200 ms without requests | None |
| 200 sessions of the 0.4.0 library at twice the capacity | p50 280 to 740; 0.4.0 had 25 | From 12 connections on, the leader refuses as soon as a queue stands | 90; the tester measured 300 to 1,170 |
| 600 mostly idle sessions, and commands of 5 ms | p99 up to 4,000; 0.4.0 had 450 | The same | 800 to 970 |
| Then, one session with queries of 50 | No `ok` for 8 s | A wait above 400 in the leader counts for the session too | See `OverloadControllerSlowQueriesTest` |

So the count of 12 connections remains, but decides only how soon refusals begin. **Tried and reverted:** starting a limit at the value for the target. It shortened a surge's
second 100 ms from 26 to 14, and made every false start refuse at once.

## Results

The surge has 2 s at 1,000,000/s and then 4 s at 3,000,000/s. The versions alternated on a noisy host, and each run of the new one is of a later step. Only the last has the tester's changes, and the last of 0.4.0 had 6 s of steal.

| Case | 0.4.0 | This design |
|---|---|---|
| 3,000,000/s: millions committed per second | 1.61, 1.39, 1.29, 1.13 | 1.47, 1.61, 1.53 |
| p99 of `ok` | 15, 18, 18, 66 | 45, 38, 32 |
| The same in single seconds after the first | 9 to 16 | 12 to 19 |
| 160,000/s behind a link of 400 Mbit/s with a buffer of 200: thousands per second after the first | 85 to 131 | 124 to 136 |
| p99 in the first second; in later ones | 310; 28 to 375 | 550; 21 to 66 |

On an otherwise idle machine, `surge.toml` alternated with the earlier design in two series. **The new one is worse at 3,000,000/s in three of six runs,** and that is open.

| Each run | Earlier design | This design |
|---|---|---|
| c6d25015 and a version before the tester's last changes: p99 of `ok` | 25, 18, 23 | 215, 25, 17 |
| 0.4.0 and 83139849: p99 of `ok` | 29, 16, 15 | 18, 164, 166 |
| Millions committed per second in those | 1.76, 2.07, 1.86 | 1.80, 2.16, 1.98 |

The bad runs have a p50 of 17 to 19 instead of 6 to 8, and commit more. Two further runs with the stages recorded were good ones, so the queue's location is not known. The guess is
that it stands in the leader's sockets, where the leader states no target and a session's own target is at least 50.

The design stays because the earlier one let requests wait for seconds behind a link, among few clients and among queries.

## What stands in the way of 5 ms

- **The start.** A session learns of the target only from its own reply, through the queue, and 40 ms of work are accepted by then. 0.4.0's load generator shared
  one interval among 222 sessions, which separate gateways cannot. A smaller allowance for the deficit lowered the start's p99 from 46 to 37, and was not worth the risk of refusals on a noisy host.
- **The generator** is saturated at that rate. Its own lag has a p99 of 4 to 8.
- **One request of each session** always passes. That is 1.2 at this rate, but 27 for the model's slow link, where the interval gave 5.
- **Slow disks** get the allowance of slow networks: with writes of 3, p99 is 66 instead of 16.
