# The runs of 0.4.0 that 0.5.0 has not repeated

The [manual](../docs/reference/performance.md) summarizes these, and has the method. Times are in µs unless noted.

## A leader's thread stalls

On a noisy host the leader [pauses between polls](../docs/internals/architecture.md#what-hides-a-stall), which adds about 20 to the median. Three alternating runs of `thread-stalls.toml` on 0.4.0, with 15 s of stalls, show what that gains:

| A random thread of the leader stops for 2 ms every 100 ms | Client p50 | p99.9 |
|---|---|---|
| The default | 115 (112 to 122) | 465 (444 to 1,221) |
| `sequencer_pause_us = 0` | 93 (92 to 100) | 1,835 (1,753 to 1,876) |
| 0.3.0 | 118 (114 to 130) | 668 (426 to 1,761) |

## Fewer CPUs

Each replica ran in compact mode under its own `taskset`, with `flatlog bench --config` on nine other CPUs. Each row is one run of 2 s on `emulated`, without a miss.
One thread for all network work, as in 0.3.0, committed about 110,000/s. [journal/thread-layout.md](thread-layout.md) compares the layouts.

| CPUs per replica | Commands per second | Client p50 | p99 |
|---|---|---|---|
| 2 | 150,000 | 733 | 2,277 |
| 2 | 220,000 | 2,277 | 8,061 |
| 4 | 300,000 | 696 | 2,163 |

## Card commands and open holds

`card-day.toml` has the latency of `peak.toml`. They alternated on `emulated`, in three runs of 12 s each:

| Workload | Client p50 | Client p99 | Client p99.99 | Commit p99.99 |
|---|---|---|---|---|
| `peak.toml` | 96 (90 to 102) | 182 (178 to 238) | 307 (264 to 8,389) | 241 (186 to 5,079) |
| `card-day.toml` | 95 (92 to 103) | 186 (181 to 209) | 305 (252 to 565) | 213 (184 to 287) |

`build/release/tests/benchmark/ledger_benchmark` times the state machine alone, with holds on Zipf-distributed accounts and captures of random ones. On a
32-thread AMD EPYC virtual machine that was busy with other work, in ns:

| Arguments | Per command | Per expired hold |
|---|---|---|
| `--retention-s 2`: 1,000,000 accounts and packed holds, three runs | 212 to 233 | 342 to 422 |
| The same with `--ids arbitrary`, which take records | 183 to 228 | 368 to 424 |
| The same with `--version-2` | 85 to 118 | 189 to 231 |
| `--accounts 50000000 --holds 100000000 --fill-percent 97 --retention-s 12`, one run | 492 | 415 |

One replica with a billion [packed holds](../docs/guide/ledger.md#packed-holds) and 100 million accounts ran twice in compact mode, while other work
loaded the host's disk and kept its load average between 87 and 167. That makes its latency meaningless: [p99 was 15 s and 1 s](packed-holds.md#a-billion-holds-with-the-final-rules).

```sh
scripts/measure_large_state.py --directory D --holds 1000000000 --accounts 100000000 --set 'thread_mode="compact"' fill run
```

| Measure | Result |
|---|---|
| Resident memory; snapshot | At most 32.9 GB at the end of a stage; 19.7 GB |
| 18 million commands offered at 300,000/s, half of them captures of random holds | 260,000/s and 298,000/s. None was declined, and the hot path had no allocation or page fault |
| A save that began during that load, with its verification | 158 and 118 s |
| Restart after a kill, with a replay of 15 million entries | 53 and 67 s |
| Verification after the restart | All 1,083,010 sampled holds and accounts were right in both runs |

Five replicas with 200 million holds and 10 million accounts each ran `card-day.toml` on `emulated`, for 30 s per run. All runs were verified, and had no
allocation, page fault or blocking switch on the hot path. **During saves, the commit p99.99 is far above 250 µs.** The five share one host, whose memory limits
each log to about 30 s of this load. So they save 3.6 GB each without a break, at up to ten times the default rate, and every request overlaps a save.

| Stolen, s | Commit p50 | p99 | p99.9 | p99.99 | Misses |
|---|---|---|---|---|---|
| 3.3 | 93 | 205 | 1,081 | 5,112 | 0 |
| 5.4 | 96 | 199 | 1,090 | 5,308 | 1,016, and one leader change of 0.5 ms, [probably for a full log](bugs/overload/refusals-before-a-full-leader-transfers.md) |
| 259 | 660 | 54,526 | 152,044 | 287,310 | 86,075 |

The milliseconds follow the stolen time. [Without it](packed-holds.md#saves-separated-from-steal-time), in one run with 40 million holds, ten seconds with saves had a commit p99.99 of 212 to 750 each, and two without had 266 and 307.

```sh
scripts/measure_large_state.py --directory /dev/shm/D --replicas 5 --holds 200000000 --accounts 10000000 \
  --set allow_volatile_storage=true --set emulated_write_latency_us=20 --set segment_count=52 \
  --set snapshot_mib_per_s=300 --set max_replay_entries=6000000 --set max_window_slots=1048576 \
  --workload workloads/card-day.toml fill bench
```

## Failover and sites

Each row is one run at the peak on `emulated`. The 2,000 sessions share at most 250 event loops, and the new leader sends one notice per loop, so separate gateways take longer.

```sh
flatlog bench --workload workloads/fault-leader-partition.toml --directory /dev/shm --profile emulated --set handover_timeout_us=1000
```

| Fault | Slowest request by default, ms | With a [fast handover](../docs/operations/handover.md) of 1 ms |
|---|---|---|
| The leader is cut off, three times | 59.8 to 62.3 | 3.2 to 3.4 |
| The leader pauses for 40 ms, four and six times | 41.3 to 41.7, without an election | 3.2 to 3.5 |

A quiet run of 240 s without faults had no handover; 10 quiet minutes are not measured. Under [injected noise](fast-handover.md#the-finished-feature-at-the-peak), both settings had overlapping ranges of the slowest request in
ten pairs of runs. One run of 240 s in which the hypervisor stole 415 s had five elections with the fast handover, no miss, and a slowest request of 68 ms. One of 360 s with 1,135 s stolen had two elections and 151,398 misses.

`workloads/sites.toml` has 2 + 2 + 1 voters that are 1 ms apart. The target, a p99.99 within that round trip plus 250, is missed. With a site of two voters lost, every commit needs all three others, so
[their hosts' stalls](sites.md#why-a-lost-site-lengthens-the-tail) decide the tail. Each row is one run, and the short ones alternated variants too.

| Case | Duration, s | Stolen, s | Client p50 / p99 / p99.99 |
|---|---|---|---|
| No fault | 9 | 0.05 | 1,114 / 1,229 / 1,704 |
| A follower's site of two voters is cut off | 12 | 0.09 | 1,114 / 1,212 / 1,524 |
| The same | 30 | 13.4 | 1,172 / 1,720 / 7,700 |
| The same, without an election | 300 | 2.7 | 1,147 / 1,278 / 5,702 |

## 1,000 subscribers on one host

```sh
flatlog bench --workload workloads/subscriber-tree.toml --directory /var/tmp/flatlog
```

One run on a 32-core virtual machine that had other work, with durable writes and without TLS: 5 replicas, 10 observers in two levels and 1,000 commands/s, while two observers and the leader were
killed. All 1,000 subscribers ended with the log's checksum, after 222 disconnections. No request missed, and the longest commit gap was 95 ms. The lag from a command's timestamp to a
subscriber had p50 4.2 ms, p99 136 ms and a maximum of 215 ms.

## Limited links

`scripts/run_on_links.py workloads/peak.toml --link-mbit-s N` runs five TLS replicas behind links of an MTU of 1,500 bytes on one 32-vCPU machine, with emulated storage.
The runs had 300,000 accounts and lasted 3 s. All committed the 300,000 requests/s.

| Link, Mbit/s | Runs | Followers relay | p50, µs | p99 | p99.99 |
|---|---|---|---|---|---|
| 10,000 | Three, on a quiet host | No | 189 to 201 | 385 to 412 | 696 to 1,057 |
| 10,000 | One, with 2.6 s of CPU time stolen | No | 266 | 1,294 | 4,358 |
| 2,500 | One, with 2.3 s stolen | Yes | 303 | 1,884 | 7,832 |

The bridge and the rate limiter run on the sending threads, which a network card would spare.

## Disk, in an earlier build of 0.5.0

Three alternating runs of `peak.toml` for 6 s, while the sessions' limits had replaced the leader's overload control. The difference did not recur in three pairs after that control had returned; no cause is known.

| Client latency: median (range) | 0.5.0 | 0.4.0 |
|---|---|---|
| p50 | 639 (602 to 643) | 586 (561 to 598) |
| p99 | 1,507 (1,180 to 1,884) | 1,319 (1,212 to 1,630) |
| p99.99 | 9,372 (9,175 to 9,568) | 3,637 (3,228 to 8,520) |
