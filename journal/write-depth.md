# How many log writes are in flight

## Problem

With one write in flight, an entry waits for the rest of the current write before its own starts: half a write on
average. More writes in flight remove that wait, but the device does more flushes.

## Options

`peak.toml`, with the method of [transport.md](transport.md): three alternating runs of 4 s on a noisy host. Figures are
in µs: p50 of all three runs, and the medians of the other percentiles.

On the disk, which all five replicas share (commit 093925a). The host stole seconds during the first run of each case.

| Variant | Client p50 | Client p99 | Client p99.99 | Commit p50 |
|---|---|---|---|---|
| 1 write, io_uring | 1,933, 655, 696 | 2,654 | 9,306 | 1,352, 532, 557 |
| 2 writes | 1,556, 848, 864 | 3,031 | 5,964 | 1,114, 688, 704 |
| 2 writes, 200 µs apart | 1,106, 688, 713 | 2,621 | 5,210 | 803, 561, 586 |
| 1 write, AIO | 1,655, 660, 688 | 3,867 | 12,321 | 1,081, 520, 541 |
| 1 write, blocking | 1,073, 762, 782 | 1,622 | 4,293 | 872, 614, 635 |

On emulated storage, where a write takes 20 µs and writes do not slow each other:

| Variant | Client p50 | Client p99 | Commit p50 | Commit p99 |
|---|---|---|---|---|
| Commit 891b994: 1 write | 106, 107, 120 | 229 | 67, 70, 74 | 132 |
| 2 writes | 101, 99, 97 | 228 | 61, 62, 61 | 124 |
| 2 writes, 12 µs apart | 103, 102, 97 | 229 | 64, 64, 62 | 130 |
| Commit fcedb71, `peer_poll=2`: 1 write | 138, 125, 118 | 266 | 84, 79, 73 | 150 |
| 4 writes | 125, 114, 114 | 238 | 74, 71, 72 | 141 |
| Commit aaecffa: 1 write, AIO | 137, 130, 139 | 295 | 77, 81, 86 | 161 |
| 2 writes, AIO | 118, 135, 114 | 270 | 70, 78, 70 | 141 |
| 1 write, io_uring | 142, 129, 134 | 299 | 84, 81, 82 | 157 |
| 1 write, blocking | 128, 128, 121 | 266 | 78, 79, 75 | 150 |

## Choice

A second write gains about 8 µs on emulated storage, and four gain no more. On the disk it costs about 160 µs at the
median, or 30 when paced. So the default, `write_depth = 0`, allows a second write only while the moving average of the
write latency is under 50 µs. A later comparison on emulated storage had a commit p50 of 74, 72 and 71 µs with one write,
and 67, 69 and 59 with two. The cost is more padding: the logs rolled over 13% more often.

With peers on datagrams, batches arrive every 9 µs, and a third write [gained 2.4 µs](median-and-serial-step.md), so the default now allows three.

io_uring stays the default back end ([disk-backend.md](disk-backend.md)). AIO equals it at the median. On tmpfs the
blocking writer is 4 µs ahead of both at the commit p50, which is within the noise.

## The blocking writer and the disk's tail

In the short runs above, the blocking writer had the lowest p99.99. Runs of 10 or 12 s in varied order, on four machines, as client
p50 / p99 / p99.99:

| Machine | io_uring | Blocking | AIO |
|---|---|---|---|
| Quiet, at most 0.3 s of steal time | 594 / 987 / 2,752; 573 / 1,057 / 3,293; 618 / 1,049 / 2,884 | 836 / 1,311 / 4,030; 700 / 1,106 / 2,720; 807 / 1,245 / 3,703 | |
| 0.2 to 2 s | 737 / 3,064 / 14,221; 807 / 4,915 / 16,908 | 827 / 1,589 / 4,784; 876 / 1,991 / 8,651 | 692 / 2,245 / 9,699; 934 / 5,341 / 10,944 |
| 0.1 to 5 s | 1,221 / 5,603 / 13,632; 618 / 2,048 / 5,702 | 766 / 1,384 / 4,047; 778 / 1,401 / 4,129 | 610 / 1,393 / 10,289; 643 / 1,614 / 6,947 |
| 1.5 to 38 s | 1,761 / 12,452 / 39,322; 1,819 / 8,258 / 19,792; 819 / 4,588 / 17,826 | 1,262 / 4,653 / 9,241; 1,155 / 5,014 / 13,304; 2,458 / 59,244 / 129,499 | |

io_uring stays the default: on a quiet host it wins the p50 by 130 to 240 µs, and the p99 in all three runs. On a contended
virtual machine the blocking writer usually has the lower tail, and `disk_backend = "blocking"` selects it.

## The gap to the disk floor

The floor probe leaves most CPUs idle, while the benchmark spins on 29. With 24 more spinning threads, the probe's p50 / p99
went from 370 / 899 and 376 / 660 to 777 / 4,385 and 602 / 3,740 on a contended machine, and from 316 / 545 and 291 / 467 to
362 / 704 and 400 / 722 on a quiet one. Against that floor plus the TCP echo, the quiet runs above have 1.5 times the p50 and 1.3
times the p99.

A trace of the block layer, the workqueues and io_uring found no stall in the write path. No write went to an io_uring worker, and
submission took about 20 µs. A write's median of 325 had 71 in the device, 38 in the completion workqueue and 55 in its flush;
the rest is mostly the wait for the previous flush, since the kernel issues one at a time. Seven sampled pauses of 1 to 3 ms, in a
run with a client p99 of 4.4 ms, all lay between the issue of a request and its interrupt, so in the host. At the median, about
140 µs of the client's latency is outside replication and the write.

| Variant, `disk` | Client p50 | Against | Verdict |
|---|---|---|---|
| `IORING_SETUP_COOP_TASKRUN` | 655, 725 | 651 to 807 in the runs around them | No gain above the noise |
| No `keep-awake` thread | 754, 1,212 | 618, 1,221 | The thread stays |
| Four fewer spinning threads | 1,606, 790, 729 | 1,761, 1,819, 819 | Too noisy to decide |

## What the median is made of

Separate runs could not resolve gains under 10%, because the host drifts. So a copy of the disk probe switched variants every
0.5 s, and a scratch build of flatlog every 33 ms, with each request counted for the variant at its due time.

| Probe, durable on 3 of 5 files; median of 7 slices | p50 |
|---|---|
| io_uring with `RWF_DSYNC` | 395 to 407 |
| The same with `IORING_SETUP_COOP_TASKRUN` | 358 |
| That, and registered buffers | 363 |
| That, and files of 1 GiB with random data | 362 |
| Only three of the five write | 359 |
| Writes paced 250 µs apart | 378 |
| A write, then a blocking `fdatasync` | 517 |
| Blocking `pwrite`, with an idle-priority spinner | 535 |
| Separate pipelines for writes and flushes | 888 to 1,004 |
| Two runs each: alignment of 512 bytes; no huge pages; two of the writers delayed | 447 to 508; 471 to 542; 409 to 469 |
| Two runs each: one writer; five writers without a sync | 222 to 247; 189 to 199 |

Commands of 32 bytes had the latency of those of 320, so neither size nor padding matters. The serial resource is the one CPU that
takes the device's interrupts and completes every write and flush, which spends 40% of its time in the kernel. Waking each writer's
CPU from there was part of that, which is why the flag gains. This ext4 has no journal, so each change of a file's modification time
also adds a synchronous inode write, for the probe too.

| flatlog on `disk`, within one run | Client p50 | Verdict |
|---|---|---|
| With `COOP_TASKRUN`, which the rows below include | 505 | Kept: 1f91b92. The earlier verdict was wrong. |
| Without it | 539 | |
| Followers apply at most 16 entries per poll | 486 | Kept: 61d2590, as an eighth of the backlog, at least 16 |
| The leader does | 494 | Kept, by the same rule |
| Replies published before the rest of a commit is applied | 491 | Follows from the small steps |
| A second, paced write | 532 | Rejected again |
| Smaller client reads; larger sends; acknowledging before applying | No gain | |

On `emulated`, reading acknowledgements between the sends to two followers lowered the client p50 from 121 to 112, and from 134
to 125 in a second run (61d2590). No gain came from serving the second follower later, a minimum interval between sends, `poll`
before `recv`, four writes in flight, other send batch sizes, interleaving replies with reads, or a generator that does not batch.

The disk's tail follows the number of spinning virtual CPUs, whatever they run. The probe, in 15 slices each:

| Spinning threads in all | 6 | 16 | 23 | 29 |
|---|---|---|---|---|
| p50 | 348 | 356 | 370 | 380 |
| p99 | 707 | 705 | 1,262 | 2,551 |
| p99.99 | 1,738 | 1,954 | 3,372 | 4,168 |

With all 32 spinning, flatlog's p99.9 was 10 to 72 ms, against 6 to 9 with 29.
