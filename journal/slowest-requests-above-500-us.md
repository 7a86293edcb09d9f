# Every request above 500 µs

Times are in µs, on `peak.toml` with the `emulated` profile, which is not durable, on otherwise idle 32-vCPU AMD EPYC virtual machines.

## Problem

The slowest request of a quiet run took 1 to 4 ms, where the bare probe's took under 0.8. Nobody had shown whose time that is.

## Method

Each spinning thread of the replicas and the generator recorded its loops of over 90, with the agent that it polled and the time for which the kernel did not count it as running.
The leader's sequencer also recorded the seven phases of such a poll, and how many requests it admitted and applied. A script joined those records with the slowest request of every 10 ms.
The commit "Trace the pauses of spinning threads" has that code, and the next one removes it.

## Before: where the time goes

Commit c6d25015 with TLS, in one traced run of 10 s for each profile. The trace adds to the median: untraced runs on that machine had 115 to 119 / 217 to 272. A pair is p50 / p99.

| | `emulated` | `disk` |
|---|---|---|
| **Latency of `ok`** | **132 / 252** | **840 / 5,079** |
| The limit: a bare UDP pipeline with the same writes, in five runs | 66 to 69 / 129 to 137 | Not run; its median is above 450 |
| Phase: in the gateway | 8 / 62 | 39 / 225 |
| To the leader's socket | 6 / 16 | 7 / 20 |
| Until the append | 10 / 35 | 10 / 272 |
| Until the commit | **83 / 163** | **668 / 4,063** |
| Until the reply is sent | 4 / 25 | 16 / 680 |
| Back to the gateway | 15 / 55 | 69 / 455 |
| Replicas: the first has the entry | 38 / 93 | 528 / 3,880 |
| Half: the third | 79 / 157 | 692 / 4,820 |
| The fourth | 89 / 207 | 759 / 5,743 |
| The last | 100 / 311 | 851 / 6,491 |
| The last one was | Each follower, in 20 to 40% | Each follower, in 27 to 32% |
| Computing / sending / receiving / submitting writes / waiting, in %: a worker | 18 / 32 / 10 / 0 / 40 | 11 / 30 / 11 / 0 / 48 |
| The sequencer | 76 / 0 / 0 / 0 / 24 | 45 / 0 / 0 / 0 / 55 |
| A peer thread | **41 / 44 / 14 / 0 / 1** | 44 / 48 / 3 / 0 / 5 |
| The leader's log writer | 52 / 0 / 0 / 39 / 8 | 5 / 0 / 0 / 5 / 90 |
| A follower's network thread | 17 / 18 / 7 / 0 / 58 | 16 / 5 / 9 / 0 / 70 |
| Its log writer | 55 / 0 / 0 / 18 / 27 | 33 / 0 / 0 / 5 / 62 |
| The disk | | **97% busy**, at 566 MB/s |

The last replica changes from entry to entry: it is the one that the peer thread served last, or whose previous write had just begun. The median is within twice the limit, and
[earlier variants](commit-latency.md) found no more than 5 to gain there. So the choice was the tail, and the overloads, in which requests waited for seconds.

## The causes

Stalls above 500, by the thread that paused for most of the request's time. Requests that overlap count as one stall. The runs of 25 s had the limit of the next section.

| Run | Stolen, ms | Stalls | A generator thread | The sequencer | A worker | Several, or a follower's | Slowest |
|---|---|---|---|---|---|---|---|
| 25 s | 70 | 7 | 5 | 0 | 0 | 2 | 818 |
| 25 s | 70 | 9 | 3 | 5 | 0 | 1 | 890 |
| 25 s | 260 | 10 | 7 | 2 | 0 | 1 | 968 |
| 30 s | 350 | 31 | 16 | 11 | 0 | 4 | 6,507 |
| 30 s | 980 | 50 | 28 | 17 | 0 | 5 | 2,818 |
| 30 s | 2,310 | 138 | 59 | 39 | 9 | 31 | 2,618 |
| 30 s | 3,540 | 102 | 84 | 0 | 7 | 11 | 1,791 |

- **Every stall overlaps a pause of a thread.** None was a wait between running threads, as a timer or a lost wake-up would cause.
- **The slowest request was the generator's in six of the seven runs.** Its thread had stopped while it held one group of gateways, which delays a few requests and none of the leader's others.
- **The pauses are the host's, also where no stolen time is counted.** A quarter to two fifths of the pauses of idle loops, which do nothing, show none either. The sequencer's long polls were spread over all
  phases, and five of the seven that were printed had at most 30 requests, such as 359 to publish one entry. In three runs with `perf` sampling every 200, nearly all long pauses contained no timer
  interrupt, and ended in a different function each time.
- In the other two, all phases of two or three successive polls were ten times slower than usual, with as little work. The guess is a move of the virtual CPU to a cold core; that was not shown.
- **flatlog's share is what it adds to a pause.** A request took about 90 more than a generator's pause, which is its normal latency, but 200 to 410 more than the sequencer's.

## The backlog after a pause

After a pause of the sequencer, its next poll admitted the whole backlog before it published any of it: 384 requests in 146, after a pause of 1,440. Each later stage then handled that batch whole, so
the oldest request waited for the newest at every stage.

The sequencer was stopped inside a poll every 20 ms, and variants alternated every 500 ms within one run of 10 s. The figures are the medians of 16 windows of 100 ms, as p99 / p99.9 / maximum. The limit is for each queue,
and `n` is the most that the previous poll took from one.

| Limit of a poll | Pause of 200 | 400 | 900 |
|---|---|---|---|
| None but the total of 512 | 291 / 408 / 514 | 520 / 678 / 782 | 1,151 / 1,376 / 1,501 |
| **1.25 n + 4** | 278 / 364 / 473 | 476 / 573 / 638 | 997 / 1,094 / 1,171 |
| n + 4 | 272 / 366 / 479 | 467 / 571 / 646 | 1,028 / 1,151 / 1,230 |
| n + 1 | 280 / 360 / 410 | 479 / 575 / 649 | 1,018 / 1,110 / 1,175 |
| 1.125 n + 2 | 286 / 371 / 477 | 474 / 563 / 623 | 1,008 / 1,122 / 1,208 |

p50 differed by at most 4 in each column. All limits gain about the same, so the fastest growth was kept: it reaches a full poll in 16 polls, and so does not limit a saturated sequencer.
A [fixed limit](stall-exposure.md#a-faster-recovery) would.

The first version applied to every sequencer. In the simulator, it halved the capacity of a saturated compact thread, whose polls are expensive. So it applies only to a spinning sequencer below `high_rate_entries_per_s`.
In five untraced runs of the whole release, the peak's figures [did not differ from 0.4.0's](../docs/reference/performance.md#peak): a quiet run has too few such pauses.

## After: where the time goes

Commit e2719ce0, traced as before, but on a noisy host with 5.5 and 11.5 s stolen. So it shows that the shares are unchanged, and nothing about the tail.

| | `emulated` | `disk` |
|---|---|---|
| **Latency of `ok`** | **137 / 305** | **1,180 / 6,259** |
| The limit, directly afterwards | 69 / 162 | 828 / 4,596 |
| Phase: in the gateway | 8 / 62 | 34 / 216 |
| To the leader's socket | 6 / 14 | 6 / 19 |
| Until the append | 12 / 60 | 16 / 502 |
| Until the commit | **84 / 171** | **918 / 5,243** |
| Until the reply is sent | 5 / 32 | 30 / 922 |
| Back to the gateway | 15 / 66 | 84 / 520 |
| Replicas: the first has the entry | 38 / 90 | 686 / 3,869 |
| Half: the third | 77 / 152 | 919 / 4,741 |
| The fourth | 86 / 275 | 1,019 / 6,018 |
| The last | 97 / 835 | 1,179 / 11,796 |
| The last one was | Each follower, in 29 to 43% | Each follower, in 29 to 34% |
| Computing / sending / receiving / submitting writes / waiting, in %: a worker | 17 / 32 / 11 / 0 / 40 | 10 / 30 / 11 / 0 / 49 |
| The sequencer | 66 / 0 / 0 / 0 / 34 | 44 / 0 / 0 / 0 / 56 |
| A peer thread | **41 / 42 / 14 / 0 / 3** | 46 / 45 / 3 / 0 / 6 |
| The leader's log writer | 41 / 0 / 0 / 32 / 26 | 5 / 0 / 0 / 4 / 91 |
| A follower's network thread | 19 / 20 / 7 / 0 / 53 | 16 / 4 / 8 / 0 / 72 |
| Its log writer | 44 / 0 / 0 / 14 / 41 | 31 / 0 / 0 / 4 / 65 |
| The disk | | **98% busy**, at 559 MB/s |

## What stands in the way

- **A p99.99 of 250.** In five quiet runs of 30 s, the median was 283, and the bare probe's 278. The sequencer is inside a poll for two thirds of its time, and one pause of 400 there delays over a hundred
  requests, where a second allows 30.
- **A maximum within twice the probe's.** The ratios were 0.96, 0.23, 0.10, 0.20 and 2.65. Both maxima are the longest pause that the host gave to any exposed thread, so one pair says little.

## Wrong guesses

- Sampling with `perf` seemed the direct way. But timer interrupts are slow in these machines, so it almost doubled the median.
- Runs of five to seven long polls looked like a save's work. They coincide with no phase, and the script did not check whether a save was running.

## The release

Five alternating rounds of 30 s on an otherwise idle machine, with 42dcc10f. Times are p50 / p99 / p99.99 / maximum in µs, on emulated storage, which is not durable. No run had a miss.

| 0.4.0 | 0.5.0 | The bare probe | Ratio of the last two maxima |
|---|---|---|---|
| 98 / 192 / 305 / 1,281 | 97 / 190 / 381 / 2,638 | 62 / 122 / 321 / 7,351 | 0.36 |
| 99 / 192 / 618 / 1,588 | 95 / 196 / 467 / 1,638 | 61 / 112 / 218 / 1,741 | 0.94 |
| 91 / 182 / 422 / 5,156 | 86 / 172 / 293 / 733 | 58 / 103 / 175 / 400 | 1.83 |
| 87 / 175 / 274 / 502 | 89 / 177 / 311 / 658 | 59 / 108 / 697 / 3,388 | 0.19 |
| 85 / 165 / 252 / 814 | 88 / 172 / 236 / 6,874 | 58 / 104 / 227 / 5,152 | 1.33 |

An earlier build had a p99.99 of 283 (257 to 1,417) in five such rounds, beside 258 (248 to 1,044) for 0.4.0 and 278 (201 to 2,372) for the probe. Three pairs of 15 s with a build between the two had 918, 276 and 553, against 987, 252 and 257.
So the two versions cannot be told apart at this percentile.

The same build ran `stalls.toml` twice and `card-day.toml` once, verified, without a miss, an election or a hot-path allocation. At 600,000/s without standby connections, the slowest request of a kill took 6.2 and 7.7 ms, and that of a pause 72 and 69.
