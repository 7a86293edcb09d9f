# Capacity on the datagram path

## Problem

`capacity.toml` at 4,000,000/s committed 1.7 million per second on the quiet machine, and 0.1.2 had reached 2.0 to 2.9 million on another day.

## Which thread saturates

One profile of 2 s, on a development machine that committed 3.5 million per second:

| Thread | Samples |
|---|---|
| The leader's sequencer | About 95% work: over half is apply with its prefetches, and a quarter is admission. No instruction has over 3%. |
| A follower's `disk-log` | About 85 to 95% work, for the sequencer and the log writer together. |
| A follower's `hot-sequencer` | A quarter to a half in the sequencer too, which it took over during each long write. |
| The leader's `disk-log` | Mostly idle. |

So a follower's sequencer needs nearly a whole thread, shared one with the log writer, and moved between two caches.

## Options

Millions committed per second, in alternating runs of 5 s on the quiet machine, on `emulated`. Compare within a series only.

    scripts/measure.py --rate 4000000 --duration-s 5 "capacity emulated"

| Series | Variant | Runs | Client p99, ms |
|---|---|---|---|
| 1 | 0.1.2, whose generator fell over a second behind | 1.88, 1.94, 2.17 | 1,359 to 1,921 |
| 1 | The follower's sequencer on `disk-log` (b70ee92) | 1.97, 1.64, 1.70 | 20 to 23 |
| 1 | The sequencer always alone, with all I/O on `disk-log`; not kept | 1.90, 2.04, 2.00 | 19 to 21 |
| 2 | The sequencer on `disk-log` (c6f64b8) | 1.25 with 46 s stolen, 1.83, 2.01 | 239, 21, 20 |
| 2 | Alone only above 1,000,000 entries/s (d4b10d2); chosen | 2.15, 2.21, 2.67 | 16 to 19 |

The shared thread cost 12% against 0.1.2 at the median, with overlapping ranges. It [shortens the path at the peak](data-path.md), so a follower now changes
its layout by the rate of the last two heartbeat intervals. A follower that fetches keeps the usual one: its entries do not come through the peer agents, so a
blocked write could keep them from reading heartbeats without ending the high rate.

## Result

**4,000,000/s is missed.** The leader's sequencer is the limit, at 375 to 465 ns per command on the quiet machine, where the budget is 250. The development machine
committed 2.3 to 3.9 million within a quarter of an hour, with nearly the same code, so the host matters more than any option above.

Admission and apply on two threads was not built. A follower's sequencer is almost as loaded as the leader's, so it would need the same split, and five more
CPUs. [apply-throughput.md](apply-throughput.md) has the earlier work on the cost per command.
