# The runs behind the figures of 0.2.0

Times are in µs, and a triple is the client's p50 / p99 / p99.99. [The last section](#the-medians-and-targets) has the method and the medians.
Each table is one alternating series. The first used commit c6a72c3, which lacks only the benchmark's `session_storm` fault, and the others 64783f3.

## Peak, on the quiet machine

| Run | flatlog | Wire, commit p99.99 | Stolen, s | TLS | Production | Thread stalls, p99.9 | 0.1.2 | Probe | Its wire p99.99 |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 113 / 209 / 1,065 | 991, 782 | 4.3 | 123 / 222 / 717 | 117 / 234 / 1,335 | 987 | 117 / 322 / 4,489 | 65 / 122 / 614 | 357 |
| 2 | 103 / 196 / 350 | 309, 221 | 0.5 | 110 / 222 / 418 | 100 / 195 / 467 | 647 | 125 / 301 / 4,030 | 65 / 132 / 319 | 278 |
| 3 | 95 / 181 / 303 | 272, 178 | 0.1 | 97 / 190 / 289 | 104 / 204 / 338 | 307 | 107 / 251 / 1,139 | 61 / 113 / 194 | 177 |
| 4 | 84 / 163 / 451 | 412, 173 | 0.1 | 93 / 180 / 258 | 93 / 180 / 651 | 240 | 103 / 226 / 1,073 | 57 / 104 / 221 | 167 |
| 5 | 87 / 172 / 266 | 240, 192 | 0.1 | 94 / 185 / 700 | 94 / 184 / 295 | 901 | 88 / 183 / 426 | 58 / 99 / 831 | 146 |

The median of run 3 splits into 6 of generator lag, 4 to the leader's socket, 12 to the append, 57 to the commit, 4 to a worker and 13 to the client.

In runs 3 to 5, the slowest 0.01% had a mean generator lag of 162, 259 and 122. The generator's longer takeover delay was the first suspect. Switching between the old
and the new delay within one local run of 30 s showed no such lag with either: 140 of 9 million requests were over 100 µs late. A pause of the whole machine would look the
same, because it makes all due requests late and only the few in flight slow, but that was not traced.

The code before [this tuning](median-and-serial-step.md) had a wire p99.99 of 238 in an earlier series, so the two were then compared directly. The older one had
350 and the newer one 254, so the difference between the series is the host's. The published figures stay those of the first table, which has the probe beside it.

| Run | 4dd8e92 | Wire, commit p99.99 | 64783f3 | Wire, commit p99.99 |
|---|---|---|---|---|
| 1 | 113 / 215 / 1,532 | 1,466, 1,262 | 97 / 189 / 287 | 254, 188 |
| 2 | 109 / 203 / 397 | 369, 295 | 101 / 199 / 618 | 549, 377 |
| 3 | 104 / 199 / 377 | 350, 291 | 91 / 180 / 272 | 244, 177 |
| 4 | 98 / 200 / 317 | 281, 214 | 94 / 187 / 268 | 236, 179 |
| 5 | 110 / 201 / 342 | 311, 246 | 93 / 185 / 465 | 426, 256 |

## Disk, faults and capacity, on the quiet machine

| Case | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `disk` | 569 / 1,475 / 8,454 | 532 / 942 / 11,665 | 537 / 905 / 2,130 |
| Its commit p50 | 490 | 461 | 463 |
| Probe on the disk | 587 / 1,602 / 9,215 | 467 / 863 / 17,580 | 459 / 795 / 3,508 |
| 4891e73 on `disk` | 668 / 1,950 / 13,763 | 643 / 3,031 / 8,127 | 553 / 2,343 / 20,447 |
| 4891e73 on `emulated` | 139 / 393 / 3,801 | 120 / 259 / 881 | 110 / 242 / 1,319 |
| 0.1% loss | 104 / 202 / 557 | 93 / 196 / 561 | 89 / 173 / 541 |
| Leader killed twice: gap, ms | 3.6, 2.1 | 2.3, 2.4 | 2.6, 3.1 |
| Leader partitioned: gap, ms | 59.2 | 56.9 | 57.5 |
| One follower killed, and two: p99.9 ratio | 1.01, 1.06 | 1.03, 1.08 | 0.97, 1.23 |
| Flood: p99.9 ratio | 1.05 | 1.16 | 1.17 |
| First request after a reconnect: p99 and maximum, ms | 6.0, 24 | 5.7, 27 | 9.9, 34 |
| 2,000 TLS sessions under load: ms, and the others' ratio | 2,117; 1.20 | 2,283; 1.08 | 1,767; 1.05 |
| Overload: p99 of all refusals and of the leader's, ms | 2.4, 25 | 2.3, 60 | 1.6, 78 |
| Committed per second of 4,000,000 | 2,224,696 | 2,190,923 | 2,315,320 |

## On the development machine

| Case | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| The leader's disk is slow: p99.9 ratio in two windows | 0.90, 1.96 | 1.07, 0.96 | 0.32, 1.15 |
| A follower pauses | 0.94 | 0.99 | 0.34 |
| One follower's disk is slow, and two | 0.97, 5.26 | 2.88, 2.79 | 0.83, 2.85 |
| A follower is rebuilt, in 34 to 35 s | 1.08 | 1.22 | 1.07 |
| Bursts of 500: p99, and the probe's | 573, 647 | 614, 679 | 664, 649 |
| 1,000,000/s on `disk`: p99 | 6,980 | 5,866 | 32,768, with 63,910 misses and 5 s stolen |

An earlier pass was stopped for another measurement. It had ratios of 0.97 and 2.10 for the leader's disk, 0.32 for the pause, and 0.99 and 7.64 for the followers' disks.

At 4,000,000/s, this machine committed 3,998,051 per second for 5 s, with a p99 of 1,278 and 7 misses. Two runs of 15 s committed 3,413,740 and 3,821,483. In the second, 2,910
commands got `log_full` and there was one election, which was not traced.

## The medians and targets

These were the manual's figures until 0.4. The machine and the profiles are those of [the present ones](../docs/reference/performance.md#method).

```sh
scripts/measure.py --repeats 5 "peak emulated" "peak emulated --tls" "thread-stalls emulated"
scripts/measure.py --repeats 5 --duration-s 40 "production emulated --tls"
scripts/measure.py --repeats 3 "peak disk" "fault-leader-kill emulated"   # and the other fault workloads
scripts/measure.py --repeats 3 --duration-s 20 "peak emulated --loss-ppm=1000"
scripts/measure.py --repeats 3 --duration-s 8 --rate 4000000 "capacity emulated"
scripts/measure.py --repeats 3 "surge emulated"
scripts/run_on_links.py workloads/peak.toml --link-mbit-s 1000
```

The **floor** is a bare UDP pipeline with interchangeable threads and the same storage, without sessions, checksums, encryption or a
ledger. It alternated with flatlog. Unless noted, the figures are those of the server and client library of commit 64783f3. The p99.99 changes with the
host's other load, and when the hypervisor steals tens of seconds in a run, p99 is several milliseconds.
The sections above have the single runs.

### Peak

`emulated`, five runs of 30 s with snapshots. No run had a miss, or an allocation, page fault or blocking switch on a hot thread.
Production is the same load for 40 s, with 50 million accounts, 20 million holds, a subscriber, 5 reconnects/s and TLS.

| | Client p50 | p99 | p99.99 | Wire p99.99 | Commit p99.99 | Maximum | Worst second's p99.99 |
|---|---|---|---|---|---|---|---|
| flatlog | 95 | 181 | 350 | 309 | 192 | 1,367 | 672 |
| Its worst figures | 113 | 209 | 1,065 | 991 | 782 | 6,855 | 1,991 |
| With TLS | 97 | 190 | 418 | 391 | 305 | 994 | 729 |
| Its worst figures | 123 | 222 | 717 | 664 | 590 | 3,552 | 1,020 |
| Production | 100 | 195 | 467 | 375 | 216 | 11,772 | 1,327 |
| Its worst figures | 117 | 234 | 1,335 | 1,229 | 987 | 16,029 | 1,745 |
| Floor | 61 | 113 | 319 | 177 | | 937 | |
| 0.1.2, with its own generator | 107 | 251 | 1,139 | | | 2,878 | 2,540 |

`disk`, three runs of 30 s, without a miss. The five replicas share the disk.

| | Client p50 | p99 | p99.99 | Commit p99.99 | Maximum | Worst second's p99.99 |
|---|---|---|---|---|---|---|
| flatlog | 537 | 942 | 8,454 | 7,537 | 11,557 | 10,092 |
| Its worst figures | 569 | 1,475 | 11,665 | 11,141 | 12,713 | 12,583 |
| Floor | 467 | 863 | 9,215 | | 10,906 | |
| Commit 4891e73, the first working version, for 20 s | 643 | 2,343 | 13,763 | | 14,942 | |

Commit 4891e73 had 120 / 259 / 1,319 at p50 / p99 / p99.99 on `emulated` in those rounds. Aeron Cluster 1.54.4, measured separately on
the same kind of machine with an echo service, had 1,394 / 5,599 / 21,250 on disk, and 105 / 259 / 11,493 on tmpfs with no added delay.

| Target | Result | Cause of a miss |
|---|---|---|
| `emulated`: commit p99.99 under 250 | Met: 192 | |
| Wire p99.99 under 250 | Missed: 309, and 254 in a second series. The floor missed it in two runs | In the quietest runs the slowest requests were sent late, probably because the whole machine paused |
| Client p50 and p99 at most 1.25 times the floor | Missed: 1.56 and 1.60 | [Waits behind other batches at each stage](commit-latency.md) |
| Client p99.99 at most 1.25 times the floor | Met: 1.10 | |
| TLS at most 1.15 times plaintext | Met at p50 and p99: 1.02 and 1.05. Missed at p99.99: 1.19 | Single pairs ranged from 0.57 to 2.63 |
| Production at most 1.25 times plaintext | Met at p50 and p99: 1.05 and 1.08. Missed at p99.99: 1.33 | Partly requests that wait up to 16 ms for a reconnect's handshake. It is about the same during snapshots |
| `disk` at most 1.1 times the floor at p50 and p99, and 1.25 at p99.99 | Missed at p50: 1.15. Met: 1.09 and 0.92 | The commit's p50 equals the floor. A large batch's replies then wait for a worker |
| A leader's thread stops for 2 ms every 100 ms: p99.9 at most 400 | Missed: 647. Two runs met it | Stalls inside the sequencer's poll. This figure is with `sequencer_pause_us = 8`; without the pause, and with four workers, it is 2,200 |
| 0.1% packet loss: p99.99 within 1 ms more, maximum 10 ms | Met: p99.99 557, and 1,415 in the worst request of three runs | |

All rows but `disk` are on `emulated`. The floor was not run with TLS, stalls or loss. Without UDP, clients and peers use TCP, which
[raised p50 by half](data-path.md#final-runs) on an earlier commit.

### Faults, storms and capacity

`emulated`, three runs each. Rows marked B ran on a second machine of the same kind. A ratio is the p99.9 in the fault over that outside it.

| Case | Target | Result | Worst run | Machine |
|---|---|---|---|---|
| The leader is killed | Gap of 5 ms | Met: 3.1 ms | 3.6 ms | |
| The leader is partitioned | Gap of 75 ms | Met: 58 ms | 59 ms | |
| The leader pauses for 40 ms | No election | Met | No election | B |
| The leader's writes take 40 ms | Ratio of 1.5 | Met: 1.15 | 1.96 | B |
| One follower is killed | The same | Met: 1.01 | 1.03 | |
| Two followers are killed | The same | Met: 1.08 | 1.23 | |
| A follower pauses for 2 s | The same | Met: 0.94 | 0.99 | B |
| A follower is rebuilt, with 50 million accounts | The same | Met: 1.08 | 1.22 | B |
| One follower's disk is slow | The same | Met: 0.97 | 2.88 | B |
| Two followers' disks are slow | The same | Missed: 2.85 | 5.26 | B |
| A client floods | The same | Met: 1.16 | 1.17 | |
| 19,000 sessions, 5,000 reconnects/s | Answered within 10 ms | Met at p99: 6.0 ms | 9.9 ms | |
| Their slowest request | The same | Missed: 27 ms | 34 ms | |
| 2,000 TLS sessions open on an idle cluster, five runs | 1 s | Missed: 1.03 s | 1.53 s | |
| The same during the peak | 1 s | Missed: 2.1 s | 2.3 s | |
| The other sessions meanwhile | Ratio of 1.5 | Met: 1.08 | 1.20 | |
| 500 requests at one instant, at 400,000/s | p99 of 350 | Missed: 614. The floor is 649 | 664 | B |
| 4,000,000/s offered | No refusal | Missed: 2,220,000/s committed | 2,190,000/s | |
| 1,000,000/s on `disk` | p99 of 10 ms, no refusal | Met: 7.0 ms | 33 ms, with refusals | B |

The causes of these misses:

- **Two slow followers** leave a bare majority, which hides no stall of its seven peer and log threads.
- **Handshakes** of both ends share three CPUs here. 5,000 TLS reconnects/s need about 5.5, and waited for seconds in one run.
- **A burst** takes the generator over 300 µs to send on loopback.
- **Capacity** is bound by the [leader's sequencer](capacity.md), at 450 ns per command.
