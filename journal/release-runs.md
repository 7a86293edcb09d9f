# The runs behind the published figures

[The runs of 0.4.0](#040-against-030-and-the-first-version) are at the end. The sections before them are those of 0.2.0.

Times are in µs, and a triple is the client's p50 / p99 / p99.99. [One section](#the-medians-and-targets) has the method and the medians.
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

## 0.4.0 against 0.3.0 and the first version

Each version ran its own `flatlog bench --json` on one 32-vCPU machine, with the workload files of 0.4.0 and `warmup_s = 2`. `peak.toml` ran for 10 s on `emulated` and 6 s on `disk`. The rows are in the order
of each case's runs. Stolen time is from `/proc/stat`, and includes a run's setup. A surge's percentiles include the refusals.

### With separate gateways

These are the published figures. `failover.toml` ran for 16 s without its wipe. All runs were verified and had no hot-path allocation. Only the surge had misses, and only the two leader faults caused elections.

| Round | Version | Stolen, s | Peak on `emulated`: p50 / p99 / p99.9 / p99.99 / maximum | Commit p99.99 |
|---|---|---|---|---|
| 1 | d31109e0 | 0.14 | 97 / 216 / 340 / 963 / 1,810 | 549 |
| 1 | 0.3.0 | 0.44 | 123 / 241 / 311 / 399 / 1,472 | 266 |
| 2 | 0.3.0 | 0.04 | 113 / 212 / 287 / 672 / 1,264 | 500 |
| 2 | d31109e0 | 0.09 | 96 / 182 / 236 / 582 / 902 | 434 |
| 3 | d31109e0 | 0.04 | 84 / 168 / 200 / 254 / 581 | 190 |
| 3 | 0.3.0 | 0.03 | 104 / 199 / 232 / 287 / 550 | 211 |

| Round | Version | Stolen, s | Peak on `disk`: p50 / p99 / p99.9 / p99.99 / maximum | Commit p99.99 |
|---|---|---|---|---|
| 1 | d31109e0 | 0.64 | 660 / 1,974 / 3,818 / 5,079 / 5,656 | 4,653 |
| 1 | 0.3.0 | 0.38 | 610 / 1,794 / 3,834 / 5,898 / 11,897 | 5,669 |
| 2 | 0.3.0 | 0.11 | 627 / 1,499 / 2,982 / 3,801 / 4,405 | 3,555 |
| 2 | d31109e0 | 0.08 | 664 / 1,221 / 1,770 / 4,014 / 4,651 | 3,719 |
| 3 | d31109e0 | 0.02 | 541 / 1,008 / 1,270 / 1,548 / 15,272 | 1,425 |
| 3 | 0.3.0 | 0.03 | 594 / 1,114 / 1,810 / 2,671 / 3,522 | 2,376 |

| Round | Version | Stolen, s | Surge at 1,000,000/s: p50 / p99; misses | At 3,000,000/s | Committed per second there | The next second | The last 4 s |
|---|---|---|---|---|---|---|---|
| 1 | d31109e0 | 0.23 | 532 / 1,335; 0 | 6,160 / 52,953; 4,111,199 | 1,968,000 | 123 / 340; 314 | 96 / 182; 0 |
| 1 | 0.3.0 | 0.25 | 3,064 / 111,149; 0 | 17,695 / 127,402; 4,417,126 | 1,889,000 | 159 / 7,307; 697 | 131 / 238; 0 |
| 2 | 0.3.0 | 0.30 | 7,111 / 645,923; 357,204 | 15,204 / 39,322; 5,194,052 | 1,699,000 | 176 / 7,602; 1,112 | 138 / 258; 0 |
| 2 | d31109e0 | 0.16 | 635 / 1,057; 0 | 7,471 / 48,759; 3,729,643 | 2,061,000 | 101 / 713; 592 | 94 / 185; 0 |
| 3 | d31109e0 | 0.07 | 532 / 913; 0 | 4,030 / 14,877; 4,859,932 | 1,783,000 | 118 / 229; 299 | 97 / 192; 0 |
| 3 | 0.3.0 | 0.10 | 3,097 / 103,809; 0 | 16,384 / 173,015; 4,586,695 | 1,847,000 | 173 / 7,963; 975 | 132 / 246; 0 |

| Round | Version | Stolen, s | Leader killed: slowest request / commit gap / recovery, ms | Leader cut off |
|---|---|---|---|---|
| 1 | d31109e0 | 0.12 | 3.5 / 1.9 / 1,347 | 59.1 / 54.1 / 873 |
| 1 | 0.3.0 | 0.08 | 4.9 / 2.4 / 1,482 | 79.9 / 57.9 / 859 |
| 2 | 0.3.0 | 0.14 | 6.4 / 3.9 / 1,541 | 83.0 / 57.2 / 885 |
| 2 | d31109e0 | 0.05 | 3.8 / 2.0 / 1,163 | 59.3 / 54.7 / 881 |
| 3 | d31109e0 | 0.09 | 3.7 / 2.1 / 1,278 | 60.5 / 53.9 / 883 |
| 3 | 0.3.0 | 0.09 | 6.7 / 3.0 / 1,287 | 84.8 / 59.1 / 863 |

The first run of d31109e0 at the peak counted 59 page faults and 59 blocking switches on hot threads, and no other run counted any. It was the machine's first run after the build. The cause was not traced,
and the first run of the series below had none.

Over both series, 0.4.0 had the lower p50 in all six pairs at the peak, and the higher p99.99 in three. Its median p99.99 was higher in both series, and that was not traced either.

### With grouped gateways

Commit daebf06c let the sessions of a gateway group share datagrams by default, which the older versions cannot do. **So the same file was an easier load for it**, and d31109e0 made separate gateways the default again.
Add `gateways = "grouped"` to repeat its runs. `failover.toml` ran for 24 s, so the wiped follower finished its rebuild without load.

All runs were verified, and had no allocation, page fault or blocking switch on a hot thread. Only the surge had misses, and only the two leader faults caused elections.

| Round | Version | Stolen, s | Peak on `emulated`: p50 / p99 / p99.9 / p99.99 / maximum | Commit p99.99 |
|---|---|---|---|---|
| 1 | daebf06c | 0.47 | 99 / 189 / 243 / 631 / 1,751 | 487 |
| 1 | 0.3.0 | 0.59 | 122 / 222 / 268 / 412 / 2,942 | 276 |
| 1 | 4891e73 | 1.07 | 139 / 324 / 10,158 / 36,700 / 41,750 | 239 |
| 2 | 0.3.0 | 0.05 | 107 / 192 / 224 / 255 / 1,433 | 190 |
| 2 | 4891e73 | 0.05 | 122 / 247 / 864 / 3,146 / 4,677 | 223 |
| 2 | daebf06c | 0.04 | 99 / 188 / 247 / 432 / 754 | 346 |
| 3 | 4891e73 | 0.05 | 122 / 261 / 578 / 1,647 / 3,274 | 291 |
| 3 | daebf06c | 0.04 | 90 / 181 / 242 / 299 / 610 | 202 |
| 3 | 0.3.0 | 0.05 | 110 / 216 / 268 / 305 / 632 | 227 |

| Round | Version | Stolen, s | Peak on `disk`: p50 / p99 / p99.9 / p99.99 / maximum | Commit p99.99 |
|---|---|---|---|---|
| 1 | daebf06c | 1.57 | 700 / 2,933 / 4,424 / 5,571 / 6,088 | 5,145 |
| 1 | 0.3.0 | 1.52 | 737 / 4,915 / 8,126 / 9,437 / 9,906 | 8,978 |
| 1 | 4891e73 | 0.50 | 643 / 4,162 / 7,307 / 9,044 / 9,400 | 8,389 |
| 2 | 0.3.0 | 0.07 | 594 / 983 / 1,540 / 2,851 / 3,267 | 2,572 |
| 2 | 4891e73 | 0.02 | 594 / 1,688 / 4,653 / 5,734 / 6,137 | 5,472 |
| 2 | daebf06c | 0.04 | 594 / 1,204 / 1,696 / 2,458 / 2,762 | 2,326 |
| 3 | 4891e73 | 0.05 | 590 / 1,974 / 5,276 / 7,635 / 8,030 | 7,242 |
| 3 | daebf06c | 0.03 | 647 / 1,221 / 1,663 / 2,867 / 3,210 | 2,687 |
| 3 | 0.3.0 | 0.06 | 578 / 1,245 / 2,425 / 4,391 / 4,706 | 4,047 |

| Round | Version | Stolen, s | Surge at 1,000,000/s: p50 / p99; misses | At 3,000,000/s | Committed per second there | The next second | The last 4 s |
|---|---|---|---|---|---|---|---|
| 1 | daebf06c | 1.52 | 401 / 578; 0 | 1,262 / 5,079; 5,451,927 | 1,637,000 | 116 / 229; 191 | 100 / 203; 0 |
| 1 | 0.3.0 | 0.64 | 4,981 / 283,116; 42,232 | 17,170 / 155,189; 4,240,727 | 1,936,000 | 173 / 7,733; 548 | 131 / 238; 0 |
| 1 | 4891e73 | 0.64 | 5,374 / 15,139; 0 | 383,779 / 1,870,660; 6,189,606 | 1,090,000 | 1,719,665 / 5,905,580; 12,622 | 354,419 / 4,966,056; 0 |
| 2 | 0.3.0 | 0.05 | 2,392 / 111,673; 0 | 15,139 / 130,023; 3,278,284 | 2,178,000 | 128 / 4,030; 342 | 114 / 204; 0 |
| 2 | 4891e73 | 0.21 | 3,441 / 7,864; 0 | 61,604 / 721,420; 7,004,552 | 1,150,000 | 20,316 / 662,700; 1,001 | 118 / 243; 0 |
| 2 | daebf06c | 0.06 | 199 / 367; 0 | 1,540 / 5,538; 2,429,939 | 2,392,000 | 93 / 180; 26 | 84 / 158; 0 |
| 3 | 4891e73 | 0.23 | 2,408 / 6,619; 0 | 50,332 / 371,196; 5,622,978 | 1,534,000 | 182 / 281,018; 622 | 122 / 270; 0 |
| 3 | daebf06c | 0.11 | 216 / 498; 0 | 1,565 / 6,947; 3,484,587 | 2,128,000 | 93 / 190; 174 | 86 / 167; 0 |
| 3 | 0.3.0 | 0.06 | 4,588 / 465,568; 294,157 | 13,632 / 37,487; 5,792,023 | 1,548,000 | 153 / 15,794; 816 | 118 / 212; 0 |

| Round | Version | Stolen, s | Leader killed: slowest request / commit gap / recovery, ms | Leader cut off | Follower wiped |
|---|---|---|---|---|---|
| 1 | daebf06c | 0.38 | 3.3 / 2.0 / 1,436 | 59.7 / 52.0 / 860 | 0.8 / 0.6 / 13,563 |
| 1 | 0.3.0 | 0.10 | 15.5 / 3.0 / 2,504 | 85.9 / 57.7 / 862 | 0.8 / 0.5 / 14,250 |
| 1 | 4891e73 | 0.07 | 128.3 / 112.0 / 1,352 | 149.3 / 124.3 / 818 | 4.3 / 0.1 / 3,269 |
| 2 | 0.3.0 | 0.11 | 5.0 / 2.4 / 2,706 | 85.4 / 58.3 / 861 | 0.5 / 0.2 / 12,096 |
| 2 | 4891e73 | 0.08 | 130.6 / 114.7 / 1,208 | 133.9 / 113.8 / 851 | 2.5 / 0.4 / 3,745 |
| 2 | daebf06c | 0.10 | 4.0 / 2.8 / 1,295 | 59.8 / 52.7 / 866 | 0.4 / 0.1 / 13,984 |
| 3 | 4891e73 | 0.17 | 122.5 / 104.5 / 1,266 | 165.7 / 136.7 / 826 | 3.4 / 0.1 / 3,323 |
| 3 | daebf06c | 0.12 | 3.4 / 2.1 / 1,395 | 56.8 / 51.4 / 862 | 0.4 / 0.2 / 15,428 |
| 3 | 0.3.0 | 0.11 | 5.0 / 2.3 / 2,791 | 72.5 / 57.8 / 872 | 0.5 / 0.1 / 13,643 |

The first version rebuilt the wiped follower four times as fast as the later ones, with a slowest request of 2.5 to 4.3 ms instead of 0.4 to 0.8. The cause was not traced.

One pair of `thread-stalls.toml` with 10 s of stalls followed, with 0.04 and 0.03 s stolen. daebf06c had 114 / 204 / 1,516 / 2,458 at p50 / p99 / p99.9 / p99.99, and 0.3.0 had 106 / 192 / 655 / 2,277.
That p99.9 is above the 444 to 1,221 of the [three longer runs](../docs/reference/performance.md#peak). The series' time limit ended it before the other two pairs.

### Earlier commits

In three alternating runs of c5fdde7d, the host became quieter and 0.3.0 ran first in each pair, so the tails favor c5fdde7d. The hypervisor stole 19 to 50, 1.4 to 4.2 and 0.3 to 1.2 s per run
in the rounds of 0.3.0, and 9 to 16, 1.2 to 2.6 and 0.1 s in the others. The kills are those of `fault-leader-kill.toml`.

| Client latency: median (range) | 0.3.0 | 0.4.0 (c5fdde7d) |
|---|---|---|
| Peak, p50 | 132 (132 to 141) | 102 (102 to 111) |
| Peak, p99 | 243 (236 to 2,933) | 206 (195 to 249) |
| Peak, p99.99 | 3,015 (1,614 to 17,433) | 561 (287 to 1,204) |
| Peak, commit p99.99 | 2,638 (1,130 to 15,401) | 406 (190 to 946) |
| On `disk`, p50 | 700 (664 to 4,227) | 692 (590 to 1,057) |
| On `disk`, p99 | 4,456 (3,670 to 35,652) | 3,523 (1,286 to 5,046) |
| On `disk`, p99.99 | 8,978 (6,324 to 64,225) | 7,274 (3,162 to 9,568) |
| Leader kill, slowest request in ms, of six kills | 12.9 (5.6 to 66.9) | 5.0 (3.6 to 10.4) |
| Thread stalls of 2 ms, p99 | 249 (249 to 1,073) | 209 (194 to 278) |
| Thread stalls of 2 ms, p99.9 | 1,450 (999 to 3,228) | 1,950 (1,851 to 2,146) |

The ranges on `disk` and for the kills overlap, so these runs show no difference there. **With thread stalls, 0.4.0 has the higher p99.9** in the two quieter
rounds. `sequencer_pause_us` was still off by default.

These cases were last compared on an earlier commit, with three alternating runs of 4 to 8 s over 300,000 accounts. A bare majority has two followers cut off for 3 s of 4.

| Client latency: median (range) | 0.3.0 | 6043da6a |
|---|---|---|
| With TLS, p50 | 121 (110 to 128) | 101 (99 to 101) |
| With TLS, p99 | 234 (212 to 236) | 200 (192 to 208) |
| Bare majority, p99 | 242 (234 to 245) | 203 (202 to 226) |
| Bare majority with 1% packet loss, p99 | 9,503 (1,401 to 41,419) | 3,670 (537 to 6,783) |

The ranges with packet loss overlap.
