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
