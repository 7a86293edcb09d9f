# The executor thread

## Problem

The targets are 4,000,000 commands/s with mixed sizes and 6,000,000/s with 64 bytes, over 64 connections, with no refusal and a p99 under 10 ms. After
[command runs](command-runs.md), the leader's sequencer was saturated. One profile at 2,900,000/s with mixed sizes:

| Work of the leader's sequencer | Share |
|---|---|
| The ledger | 36% |
| Before-images | 9% |
| Sessions, result cache and result hash | 10% |
| Admission and the copy into the ring | 31% |
| Replies | 6% |

All runs are on `emulated`, which is not durable, with `ring_size_mib = 512`, in steps of 1 to 3 s. There are two machines with 32 virtual CPUs. The
**quiet** one is an AMD EPYC of family 25, and is a new one for each series. The **busy** one is of family 26, about 1.5 times as fast, and ran builds and tests meanwhile.
From the followers' executor on, the generator had `gateways = "grouped"` unless noted.

## Options

| Option | Assessment |
|---|---|
| Client agents prepare whole runs; more prefetches | Runs already arrive as entries. What remains of admission is the copy and its cache misses. Not built |
| Batch entries | At most the 10% of sessions and results, for new log and stream formats. Not built |
| All of applying on a second thread | The session table would have two writers, and replies two producers. The halves would be 61 to 31. Not built |
| **Only the state machine on a second thread** | The halves are 45 to 47, and the state machine's contract already allows another thread. Chosen |

## Design

The sequencer passes the state machine to the executor for at most 200 µs, and then takes it back and records the remaining results. So queries, timers, views and
installs still see one owner and one index, and each of them checks that. The simulator runs the executor as one more agent.

- **The sequencer waits for the executor's current command.** A version that never waits would let a leader with a stuck executor send heartbeats and answer nothing.
  At first it waited for a group of 32, which excluded embedded state machines.
- **An executor that has done nothing in its 200 µs is passed over.** The same rule applies settings, checkpoints and lag records, at which it stops.
- **Each table set has its own queue of before-images,** since each queue has one producer.
- **A follower has no third CPU.** Its sequencer joins the peer agents, and its executor the log writer. During a write, the sequencer applies entries itself if they pile up. Moving the
  log writer between the threads was rejected unbuilt: io_uring completes a write only when the submitting thread enters the kernel.
- **A follower's backlog is bounded.** Without that, it lagged until unconfirmed results filled the leader's ring, and up to 30% of a second's requests got `ring_full`. A bound of 1/512 of
  the ring was no better than 1/64, in two runs each.

## Each change

Single runs unless noted, in millions per second committed in an overload.

| Change | Machine | Mixed | 64 bytes |
|---|---|---|---|
| None | Quiet | 2.3 to 2.6 | 4.05 |
| The leader's executor (c3712f55), with the faster saves below; two runs | The same | 2.2 to 3.1 | 4.35 to 5.2 |
| Without and with the followers' executor (afc1c83d) | Busy | 3.1 to 3.2 → 4.2 to 4.5 | 5.8 to 6.1 → 4.9 to 5.5; a second pair had 4.6 → 4.2 |
| Without and with the sequencer's applying during writes | Quiet | 2.4 to 2.6 → 2.2 to 2.8 | 3.1 to 4.2 → 4.2 to 4.9 |
| Three peer threads and four client agents, or four and three (chosen) | The same | 2.2 to 2.8 → 2.5 to 3.0 | 4.2 to 4.9 → 5.0 to 5.5 |

The last two rows are from before the backlog was bounded. The followers' executor gains with mixed sizes, and is not shown to gain with 64 bytes. Fetched commands are now appended in bulk, which was not measured apart.

The generator and the model were not changed. The collector took 85% of a CPU at 7,000,000 requests/s. It now computes each histogram bucket once, and took 55 to 72% at 7,500,000/s.

## Saves

The aborted saves had three causes, in profiles on the busy machine:

| Cause | Evidence | Change |
|---|---|---|
| A paced save collected images for most of a second | Five replicas spent about 3.5 CPUs on images and copies, and 0.4 on encoding | No pauses above `high_rate_entries_per_s` |
| Cache misses in the image store | Copies, the free list and freeing had over half of that | Prefetches, and freeing a list in one step |
| First touches of the image heap, with the collector's mutex held | 0.5 s in `post_alloc_hook` in 1.5 s. It explains why the first run on a new virtual machine had most aborts | A dedicated node reserves a quarter at its start |

On the quiet machine, none of 23 runs since had an abort; one of eight without these changes had five. On the busy machine, where other work takes the background CPUs, saves still abort.

## The p99 above the capacity

It had three causes. A trace of the overload controller's inputs every 25 ms showed the last two, and simulator scenarios reproduce the first two.

1. A client agent has room for 55,000 requests, which is about 40 ms for all agents. That filled before the detector's two periods of 80 ms had passed. The agent then limited each connection for 100 ms,
   the queue drained, and the detector, which uses the shortest delay of a period, never started. An agent's overflow now starts the overload: with 64 bytes, p99 went from 29 and 42 ms to 7 and 8 in one pair of runs.
2. Those limits keep the queue near 3 ms. If the controller takes that for normal, it ends the overload, and the limits lapsed with it. They now last while they refuse requests of many connections:
   with mixed sizes, p99 after the first second went from 39 to 75 ms to 8 to 10.
3. In the other direction, an overload could stay at a third of the capacity. An agent that reads all its 21 connections in each poll needs 0.7 ms for the system calls at any rate, and reported that as a queue.
   It now reports only the excess over 1.5 ms. Before, 3 of 9 runs had such a second, and afterwards none of 3.

The second in which an overload begins still has a p99 of 20 to 70 ms, because the buffer fills once.

## Result

**Both targets are missed on the quiet machine.** Three alternating runs, in steps of 0.5 million per second, of 16dfbfb3 and of the same with these changes reverted. The hypervisor stole
2 to 9 s per run, far more than in the series above, where 3.0 with mixed sizes and 5.5 with 64 bytes met the limits in single runs. All were verified, without a hot-path allocation.

| Millions per second | Before | After |
|---|---|---|
| Mixed: highest step without a refusal and with p99 under 10 ms, from 2 | 2, none, 2 | 2.5, 2.5, 2.5 |
| Mixed: committed at 3, 3.5 and 4 | 2.47, 2.12, 2.46 | 2.65, 2.63, 2.53 |
| 64 bytes: highest such step, from 3.5 | None, none, none | 3.5, 3.5, 4 |
| 64 bytes: committed at 4.5, 5 and 5.5 | 3.11, 3.22, 3.31 | 3.87, 3.83, 1.92 |
| The peak, p50 / p99 in µs | 121 / 236, 92 / 192, 111 / 238 | 132 / 257, 137 / 317, 120 / 234 |
| The peak on `disk` | 1,860 / 6,390, 1,884 / 5,538, 1,843 / 6,062 | 1,507 / 7,438, 1,589 / 4,653, 2,040 / 5,996 |

This series precedes the fixes of the second and third cause above, and shows both: p99 above the capacity was 43 to 77 ms with mixed sizes, and the 1.92 is a throttled run. It was not repeated.

The peak's median is higher in all three pairs, but only the run with 92 had no stolen time, and the new code always ran second. Five more pairs on the busy machine, in both orders, had 106, 91, 98, 108 and 96 µs before,
and 113, 93, 97, 100 and 97 after. The executor does not run at the peak.

On the busy machine, the best single steps met the limits at 4.0 million with mixed sizes (p99 3.7 and 9.0 ms), and committed 6.7 million of 64 bytes. Two runs of the final code met them at 3.0 and 5.0.

## What stands in the way

- **Both CPUs of each follower are saturated.** With mixed sizes on the quiet machine, they take about 650 ns per command together, and the budget is 500. The ledger has 220 of that, and copies of the entry
  about 190. The same ledger takes 136 ns on the leader with 64 bytes, so shared cores or memory probably slow it; the guest sees neither. The leader's executor was 40% idle.
- **A save lowers the capacity by about a third** while it lasts: from 6.5 or 7 to 4 or 5 million per second on the busy machine, where before-images then take 16% of the executor. The benchmark's log holds
  about 3 s, so all replicas save every second or two, and often at once.
- **Queries** take 4 to 8% of the leader's sequencer, since their rows are in the executor's cache, and the executor waits meanwhile.

## Wrong guesses

- The followers looked 35% idle, so the leader's executor was expected to suffice. They became the limit at once on the quiet machine.
- The backlog bound looked like the cause of the p99 of 40 to 77 ms after the followers' executor. It was the second cause above.
