# Steps of hot threads that grew with a table or the log

Runs of ten seconds with default sizes hid three stalls: a scan of all sessions, a lookup of all segment files, and a
quadratic save. Their entries in `bugs/` have the causes. This file has the options that were rejected.

## Abandoned sessions

| Option | Result |
|---|---|
| Skip the free slots only | Fixes 64 sessions in a large table, but not a full one. |
| Lists by last request and by connection | Exact, but each command would write two more cache lines. Not built. |
| Only the expiry timer collects candidates | Its pass takes 7.5 s, so a restarted gateway would wait that long. Not built. |
| **256 visits per poll, and later polls continue** | A command beside a refused registration: 835 µs against 772 alone; before, 5,820 against 607. |

## Changed names

| Option | Result |
|---|---|
| Keep the side files open | Leaves the stall after any other change of the directory. Not built. |
| A background task scans, and acknowledgements wait for it | The same stall. Without the wait, a write is acknowledged after a deletion. Not built. |
| **Look up the names that inotify reports** | 7 files instead of 1,644, which are those that the run wrote. |

## Segments

A probe called `SegmentAllocator` and `SegmentSet` with a cold cache; three alternating runs of each version.

| Segments | Rollover in 0.4.0, µs | With the ordered ring | Finding each segment once, as a start does, ms | With the index |
|---|---|---|---|---|
| 6 | 1.1 to 1.9 | 1.7 to 1.8 | 0.00 | 0.00 |
| 768 | 14 to 18 | 2.5 to 3.0 | 0.18 to 0.24 | 0.00 |
| 65,536 | 2,400 to 3,100 | 3.2 to 3.7 | 3,000 to 3,300 | 1.4 |

A truncation makes first indexes fall, so a plain binary search over them would be wrong. Each item has the minimum of
its own and all later first indexes instead.

## The other loops

A model read the loops that the sequencer, the executor, the workers, the peer agents and the log writer reach.

| Step | Bound |
|---|---|
| Session expiry; the lowest free session slot | Grew with `max_sessions`. Now 256 slots per poll; 258 words. |
| A leader notice; the search for the slowest reader when the output pool is full | Grew with `max_connections`. Now about 256 watchers or bitmap words per poll; the connections that have unsent replies. |
| Opening a view for a save or a state check | Copies the registered values, and sets one pointer per table. Reading, and the end of the view, run in the background. |
| Hold expiry and the id window | A constant number per entry; a tree of deadlines. |
| Ring eviction, log time and term starts | Binary searches. |
| Status, result checks and elections | The members. A changed revocation list is copied, with at most 4,096 names. |
| Answering all waiting requests after a step-down | `queue_size_kib`. Unchanged, because no command commits on that node meanwhile. |
| After lost inotify events, or an external write to the current segment | Still all segments. The acknowledgement then waits for a read of the files anyway. |

A dense list of the watchers came first. It reversed the order of the notices, and two simulated scenarios that concern
log time and relays then failed with their fixed seeds. The bitmap keeps the order.

**Hash probing was the suspect for growth with the uptime,** because an erasure moves no entry back, and an overflow count
that reaches 255 stays there. A probe replaced all entries of a `BucketArray` up to 100 times, and counted the buckets
that the lookup of an absent key visits (mean / maximum of 20,000). No count reached 255, and the lengths level off
at about the same value for every size, so the tables are unchanged.

| Index | New | Replaced 10 times | 30 or 100 times |
|---|---|---|---|
| Card records, full | 1.1 / 11 | 2.0 / 30 | 2.0 / 29 |
| Largest partition of packed holds, 80% full | 1.0 / 9 | 1.3 / 10 | 1.2 / 9 |
| The same, full | 2.2 / 32 | 18 / 154 | 18 / 142 |
| A partition of 90 million packed holds, full | 7.2 / 32 | 11 / 56 | 24 / 75 |

## Telling the host's pauses from flatlog's

`scripts/measure_long_peak.py` runs the peak for 15 minutes. Five replicas with all sizes of `init --peak-rate 300000` need
129 GiB and 480 GiB of log, so it keeps the ring, the segment count and the packed table, and shortens the id retention
and the segments.

Steal time has a resolution of 10 ms, and a spinning thread on another CPU does not see the pause of a hot one. So perf
samples each hot CPU every 250 µs, and missing samples show that the CPU did not run. The first version left many
`leader_queue` stalls of 2 to 10 ms unexplained, during which all of the leader's threads polled. Over loopback, the
sender's CPU takes the arrival time before it queues the datagram, so the generator's CPUs are now sampled too. In the next
run, with 17 s of steal time in 17 s, pauses covered 13 of 14 slow commits, and 48% of the last one. On so noisy a host a
pause can coincide with a stall of flatlog's own; the script is meant for a quiet one.

## The peak for ten minutes

One run of 76eceb21 had **600 s of load, not 900**, on an otherwise idle virtual machine with 32 cores, with the script's
other defaults. A time limit ended the verification at 89%, so the run is **not verified**, and has no percentiles and no
`hot_path_*` counters. There is no baseline: a run of c6d25015 with 100 s of load was ended before it had listed anything.

None of the 180,601,826 requests, warmup included, was a miss. **The goal of no unexplained commit above 1 ms is missed.**
A row counts the seconds that had such a commit with that cause.

| Cause in `flatlog stalls` | The host explains it | Unexplained |
|---|---|---|
| `apply_backlog` | 0 | 172 |
| `leader_pause` | 47 | 105 |
| `peer_network` | 1 | 81 |
| `leader_queue` | 22 | 39 |
| `follower_pause`, `disk`, `client_network` | 5 | 2 |
| All | 75 | 399 |

The five slowest, of 8.8 to 17.3 ms, were the host's. The slowest unexplained ones took 7.7, 7.1 and 4.9 ms. Only the 39
slowest unexplained ones, down to 2.3 ms, were read, each with the most frequent function of four CPUs. All of them were
`leader_pause` or `leader_queue`. Where the leader's sequencer was among those CPUs, it mostly ran `admit_group`,
`CardLedger::apply_*` or `prefetch_requests`, and never a scan. They were spread over the interval of the session storms, and 22 of
them were in the last third of the run.

The cause is not established. A likely one is a sequencer with too little spare time: below `high_rate_entries_per_s` it
applies every command itself, here to tables of several GiB, while perf interrupts it 4,000 times per second. Single
verified runs of 40 s with the same sizes, but without perf, the archiver and the scrapes, show that perf is not the only cause. None had a miss, or a fault or blocking switch on a hot thread.

| Build | Stolen, s | Client p50 / p99 / p99.99, µs | Slowest commit, µs | Seconds with a commit above 1 ms |
|---|---|---|---|---|
| 0.4.0 | 2.7 | 120 / 259 / 6,750 | 7,883 | 6 |
| f823c8eb | 0.3 | 112 / 218 / 4,260 | 5,189 | 5 |
| The same with `high_rate_entries_per_s=200000` | 0.6 | 116 / 258 / 1,819 | 1,822 | 6 |

A second perf recorded each page fault and context switch on the hot CPUs. It showed no fault of a hot thread. It showed
90 switches (73 of `disk-log`, 16 of `hot-sequencer`, 1 of `hot-client-2`) without call stacks, so blocking cannot be told from
preemption. `ksoftirqd` and `rcu_preempt` did run on those CPUs.

The first attempt at this length did not start: `flatlog bench` added up the connections of all session storms, and asked
for 58,384 file descriptors. It now counts those that start within a minute. The verification is slower than the load, and
had an estimated 240 s left after it.
