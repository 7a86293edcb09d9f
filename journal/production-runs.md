# Large state, storms and failures on the datagram path

All runs are on the quiet machine with the `emulated` profile, which is not durable, at commit 62f36db or its parent: before
jumbo frames, the epoll fix and the removal of the preemption guard. Times are in µs, as client p50 / p99 / p99.9 / p99.99. "Stolen" is the
CPU time that the hypervisor took during the run.

| Case | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `production.toml --tls`, 40 s | 156 / 303 / 979 / 2,015 | 161 / 54,264 / 425,722 / 641,728; 47 misses | 148 / 281 / 2,556 / 9,568 |
| Stolen, s | 11.7 | 71 | 4.9 |
| p99.9 during snapshots, and outside them | 922 and 1,229 | 497,025 and 25,821 | 4,751 and 324 |
| Snapshot bytes per log byte | 0.26 | 0.23 | 0.23 |
| 2,000 TLS sessions open, ms | 1,792 | 1,051 | 1,154 |
| Leader killed twice: gap, ms | 2.8, 2.9 | 8.3, 10.2; 74 s stolen | 2.5, 3.6 |
| Leader partitioned: gap, ms | 59.1 | 56.6 | 58.6 |
| 19,000 sessions with 5,000 reconnects/s: all requests | p99 1.6 s and 26,568 misses; 107 s stolen | 109 / 228 / 13,107 / 58,982 | 115 / 230 / 36,700 / 67,109 |
| The sessions that were not reconnecting | | 109 / 221 / 297 / 6,357 | 115 / 217 / 259 / 356 |
| Followers killed: p99.9 in the three windows, and outside | 254, 420, 412 and 283 | 451, 1,028, 1,016 and 408 | 268, 938, 856 and 258 |
| Overload: `busy` p99 | 12,452 | 14,418 | 12,124 |
| Overload: goodput per second | 970,631 | 962,482 | 968,170 |
| At 67c98fb, 500 requests at once at 400,000/s | 602 / 827 / 901 / 1,057 | 594 / 832 / 881 / 930 | 569 / 819 / 872 / 1,036 |
| At 67c98fb, `capacity.toml` at 4,000,000/s: committed per second | 1,613,627 | 1,805,326 | 1,755,097 |

- **Production.** In the one run with a clear contrast, the tail is in the snapshots, and most of it is the wait for the sequencer. Five
  replicas write 0.7 GB each to tmpfs on one host. Whether the stalls are the hypervisor's first touch of those pages was not traced.
- **Two followers down.** With exactly a majority, each remaining peer thread and follower is indispensable again. Peer agents
  poll their sockets while they hold their lock, so they have no takeover on the leader.
- **Bursts** are bound by system calls. The generator's 9 threads and the leader's 6 workers each need about 7 µs per request on loopback, which is 390
  and 580 µs for 500. Commit p99 is 270 to 295.
- **Overload.** Refused sessions move to TCP, where six workers each visit 333 connections in turn. 0.1.2 had eight, and a `busy` p99
  of 1.5 to 5.1 ms, so this row became worse. [overload.md](overload.md) has the options that were tried.
- **Capacity.** That commit gave pipelined workloads two peer threads instead of four, which was a mistake and is corrected.

## Later runs

At 9a657c4 on the quiet machine, `capacity.toml` at 4,000,000/s committed 1,701,201, 1,694,668 and 2,281,476 per second, so the peer threads were not the
limit there. That is below the 2.0 to 2.9 million of 0.1.2, which ran on another day with another generator; a regression is not excluded. The rest are from 28dbc1d on a
development machine with nothing else running:

| Case | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `capacity.toml` at 4,000,000/s: committed per second, and seconds stolen | 2,617,559; 9.1 | 3,506,440; 0.5 | 2,665,018; 8.2 |
| `capacity.toml` at 1,000,000/s on `disk`: p99, with no miss | 6,947 | 7,045 | 6,095 |
| The leader's writes take 40 ms: p99.9 in two windows, and outside | 264, 169 and 166 | 258, 778 and 586 | 158, 199 and 179 |
| A follower pauses for 2 s: p99.9, and outside | 158 and 159 | 166 and 172 | 9,765 and 162 |
| A client floods: p99.9, and outside | 1,229 and 180 | 1,262 and 190 | 983 and 157 |
| Its misses and elections | 69,294 and 2 | 0 and 0 | 3,234 and 2 |

0.1.2 had no miss or election in the flood. The misses are `log_full`, and a leader with a full log hands over. The
[later snapshots](snapshot-schedule.md) were the first suspect, but with the early threshold three of four runs still had 1,059 to 128,404
misses. The cause is not traced; the snapshotters may not keep up with the flood on the CPUs that five replicas share.

## A trace of the production workload

`perf` recorded 13 s of the load on a development machine, the last 9 with snapshots in progress. The run was stopped before its report.

| Suspect | Finding |
|---|---|
| TLB shootdowns | None was recorded. |
| Background threads on hot CPUs | The frequent preemptions above 200 µs were by `perf` itself. |
| Snapshots stop the hot CPUs | They missed 39 to 53 timer samples a second before the snapshots, and 40 to 56 during them. |
| First touch of the snapshot files' tmpfs pages | 23% of the snapshotters' time. |
| Cache misses of the large state | Prefetching and applying ledger commands take 8% of the sequencer's thread, which spends nearly half of its time in the idle loop. Nothing was changed. |
| Key expansion for each datagram | The GHASH precomputation takes 1.0% of the workers' time, so no key cache was built. |
| The CPU map | The benchmark gave the leader 5 workers and 3 peer threads instead of the peak's 6 and 4, while 1.6 to 3.4 background CPUs were idle. |

On `emulated`, the benchmark now keeps the peak's CPU map, and allocates both snapshot files before the load, as it does the log.
Both change the benchmark and not the server, and they were not timed separately or against their parent commit.

One later run of 20 s, with TLS, 20 million accounts and 8 million holds, had 79 / 138 / 174 / 1,450, and 80 / 140 / 177 / 1,016 during
snapshots. With the peak's state and TLS, that executable had a p50 of 74 to 79 and a p99 of 126 to 136. The longest stalls,
of 8 to 33 ms about once a second, were outside the server's stages, and one run with the small state had them too. They resemble the
[guest agent's preemptions](host-jitter.md) of a generator thread, but were not traced. The wait for the sequencer was 336 at p99.99, which alone
exceeds the target. The earlier tail during snapshots did not recur, so its cause is not proven.
