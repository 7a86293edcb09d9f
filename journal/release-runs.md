# The runs behind the figures of 0.2.0

Times are in µs, and a triple is the client's p50 / p99 / p99.99. [docs/performance.md](../docs/reference/performance.md) has the method and the medians.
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
