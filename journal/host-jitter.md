# Delay that the host adds

## Problem

At the baseline the client p99.99 was 4 to 6 ms on `emulated` and 59 ms on `disk`, while most seconds had a commit
p99.99 near 220 µs. The per-stage trace put the stalls in the generator and the client agents as often as anywhere.

## What the scheduler trace showed

`perf record -e sched:sched_switch` on the 29 CPUs with spinning threads, over 5 to 9 s:

| Intruder | Longest run on a hot CPU | Pattern |
|---|---|---|
| The virtual machine's guest agent | 58 ms | About once a second |
| `kworker` | 10 ms | Irregular |
| `kdamond` | 5 to 9 ms | Every 100 ms, on the same CPU for seconds |
| `ksoftirqd` | 0.26 ms | 800 times a second in all |

They stayed on a busy CPU although others were idle. My explanation, which I did not verify in this kernel: above
about 85% utilization the scheduler stops searching for an idle CPU at wake-up, and 29 of 32 CPUs spin.

Besides these, a timer tick stops each CPU for about 50 µs every 4 ms, and the hypervisor steals time. On one
occasion the benchmark machine lost 58 to 183 s of CPU time per 1,000 s, and the client p99 was 12 to 44 ms. The report
now has `host_steal_ms`, so such runs can be recognized.

## Options

Each was switched on for 4 or 5 s within one run. The figures are the median second's, in µs.

| Change | Profile | Before | After | Verdict |
|---|---|---|---|---|
| Background threads at `SCHED_IDLE`, to attract wake-ups | emulated, client p99.9 | 746 | 1,335 | No gain |
| Idle-priority spinners on all background CPUs | emulated, client p99.9 | 1,335 | 1,507 | No gain |
| nice -20 on the hot threads | disk, client p99 | 6,603 | 16,056 | No gain; the host was noisy |
| `SCHED_FIFO` on the hot threads | emulated, client p99.99 of the worst second | 7,111 | 2,048 | Looked good |
| `SCHED_FIFO` again | disk, maximum | 38,797 | 846,048 | Starves per-CPU kernel workers that writes need; 131,772 misses. In commit a3f0810, removed by 800c815 |
| An idle-priority spinner on the disk interrupt's CPU | disk, commit p50 | 1,700 | 463 | Kept. A halted virtual CPU woke very slowly on that noisy host; the quorum probe gained 43 and 202 |
| No background work on that CPU | disk, commit p99 and p99.9 | 1,393 and 3,662 | 766 and 954 | Kept. With AIO: 905 and 1,647 to 743 and 879 |

## The preemption guard

A hot thread cannot keep an intruder off its CPU, but it can leave. The leader's log writer is the one thread whose
delay the quorum hides. It reads the other threads' CPU clocks, and swaps CPUs with one that has not run for 100 µs.
This needs no privilege, no extra CPU and no code in the hot loops. The load generator gives up one of its nine CPUs
for the same purpose.

First comparison, 12 s each on a quiet host: client p99.9 and p99.99 of 397 and 696 µs with the guard, and 442 and
950 µs without. No long intruder ran during either.

## Where the tail on `disk` comes from

The peak on `disk` often has a p99 of several times the disk probe's. A trace recorded three kinds of event beside the report's 20
longest stalls: gaps between 1 kHz timer samples on a CPU, with the steal time that the kernel then accounted; preemptions of a
spinning thread; and block requests with a long time from issue to interrupt. Three runs of 22 s, with 5 to 9 s stolen, had a
client p99 of 4.4 to 4.8 ms. Of the 42 stalls that were listed:

- 33 were mostly between append and commit. 32 of those overlapped 1 to 13 block requests of 1 to 3.7 ms, and a commit waits for
  up to two writes and their flushes in series.
- 24 overlapped a gap of 1.8 to 7.9 ms in a virtual CPU's timer samples. For 16, the kernel accounted steal time.
- None overlapped a preemption of over 0.4 ms by another thread of the guest. One overlapped no event.

The kinds do not add up to each stall's length, because shorter events were not recorded.

**Wrong guess: the size of the logs.** The probe rewrites 640 MiB, and the benchmark 7 GiB or more. With files of 1.5 GiB the probe's
p99 was 745 to 808, against 761 to 910. With logs of 512 MiB, flatlog's was still 3,768 to 4,162.

**Fewer spinning threads.** With 22 instead of 30, the generator saturated, but the commit p99 was 790 to 1,065 against 889 to 3,506.
Two short local series with 25 and 27 also looked better. So seven layouts ran in random order, three times for 7 s. A cell is the
client p99, and the steal time in ms.

| Leader CPUs, generator CPUs | Spinning | Round 1 | Round 2 | Round 3 |
|---|---|---|---|---|
| 10, 9: the default | 30 | 7,832 (3,840) | 1,622 (150) | 1,311 (80) |
| 8, 8 | 27 | 6,816 (5,870) | 1,548 (250) | 1,270 (90) |
| 7, 8 | 26 | 3,834 (1,590) | 1,081 (60) | 3,932 (1,380) |
| 6, 8 | 25 | 5,964 (8,810) | 1,466 (40) | 1,139 (40) |
| 10, 9, inline writer | 26 | 3,818 (1,020) | 963 (30) | 926 (20) |
| 8, 8, inline writer | 23 | 3,916 (1,450) | 1,130 (20) | 1,982 (260) |
| 7, 8, inline writer | 22 | 1,925 (310) | 1,028 (10) | 3,604 (1,280) |

The p99 follows the steal time in every layout: at most 1,622 with up to 150 ms stolen, and at least 3,604 with over 1 s. No layout
avoids the noisy periods. On `emulated`, 8 and 8 cost 8 to 17 µs at p50. The inline writer (52ffa1a, removed by 62e9703) polls a
follower's log writer on its sequencer's thread. It won all three pairs at p99, but its submissions blocked that thread 2 to 54 times
per run, which lets a slow disk delay heartbeat responses. It would also gain nothing where a replica has its own host. The
default stays.

**A control without flatlog.** The disk probe has no network and five spinning threads, so it is not exposed to this. The pipeline
probe, with its followers writing to the real disk through a polled io_uring, has 26. It has no checksum, session, ledger or
snapshot, and in short runs it had the same tail: 557 / 2,647 / 14,756 and 632 / 2,688 / 8,190, alternating with flatlog's 545 / 1,720 / 16,908 and
504 / 1,909 / 8,520, in runs of 4 s. In [five runs of 30 s](baseline.md#commit-a05dbee) that held only
for the median: flatlog's p99 was the higher one in all five, so the control does not explain the whole tail.
