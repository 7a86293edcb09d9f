# Where the time goes

The main job is `peak.toml`: 300,000 requests/s over 2,000 connections to five replicas, here with TLS and for 10 s. It is open loop, so its time is a
request's latency, provided that the rate is held. Every run was verified. A pair of figures is p50 / p99, and a range covers three runs and all gateways.

## Method

- **Separate machines:** five replicas and four gateways with 8 cores each, durable writes and an MTU of 60,000 bytes. Their network is tunnelled through one thread on
  each machine, so it is much slower than a real one. Speeds vary between runs, and processors by up to a factor of 2.
- **One host:** 32 vCPUs of an AMD EPYC, with loopback. The five replicas share one disk. `emulated` is not durable.
- **The limit** is a probe with the same traffic and writes and no other work: `replication_probe` between machines, and a bare UDP pipeline on one host.
- **Phases** are the benchmark's [stages](../docs/operations/benchmarking.md#stages). **Shares** are from `scripts/measure_host.py`, and from clock reads around each poll, send, receive
  and write submission. **Replicas** are timed by the leader, from an entry's append to each acknowledgement. The commit "Trace the threads' time and each replica's
  acknowledgements" has that code, and the next one removes it. With five replicas, half is the third, which commits the entry, and 90% is between the fourth and the last.

## Before: commit 3861daef

| | Separate machines, in ms | One host, `disk`, in µs | One host, `emulated`, in µs |
|---|---|---|---|
| **Answered `ok` per second** | **132,000 to 148,000** | All | All |
| Limit of that rate | 107,000 with one command per datagram; 249,000 to 274,000 with 8 to 24 | Above the peak | Above the peak |
| **Latency of `ok`** | **344 to 1,158 / 2,164 to 5,436** | 631 to 750 / 1,204 to 3,162 | 98 to 117 / 204 to 223 |
| Limit of that latency | 4 to 6 / 8 to 15 when idle; 12 to 14 / 96 to 103 at 200,000/s | 542 to 710 / 848 to 3,579 | 61 to 64 / 118 to 129 |
| Over the limit, at p50 | About 100 times | 1.1 to 1.2 times | 1.6 to 1.8 times |
| Phase: in the gateway, until the send | 0.04 / up to 2,751 | 19 to 27 / 93 to 123 | 4 to 5 / 59 to 61 |
| To the leader's socket | **121 to 625 / 2,139 to 4,865**, with the way back | 5 to 6 / 13 to 16 | 5 / 12 to 13 |
| Until the append | 0.05 to 0.16 / 0.6 to 126 | 7 to 9 / 50 to 118 | 7 to 9 / 22 to 29 |
| Until the commit | 8 to 23 / 77 to 203 | **528 to 623 / 1,073 to 2,638** | **64 to 76 / 138 to 154** |
| Until the reply is sent | 0.08 to 0.27 / 0.6 to 2.6 | 24 to 33 / 95 to 424 | 2 to 4 / 16 to 24 |
| Back to the gateway | See above | 27 to 37 / 97 to 211 | 12 to 13 / 37 to 43 |
| Replicas: the first has the entry, in one run | 0.7 / 2.6 | 397 / 789 | 29 / 72 |
| Half | 12 / 123 | 514 / 1,034 | 62 / 133 |
| The fourth | 20 / 136 | 565 / 1,133 | 68 / 147 |
| The last | 29 / 156 | 630 / 1,300 | 77 / 177 |
| The last one was | Each follower, in 13 to 36% | Each follower, in 24 to 27% | Each follower, in 27 to 29% |

Percent of each thread's time in that run, as computing / sending / receiving / submitting writes / waiting:

| Thread | Separate machines | `disk` | `emulated` | It waits for |
|---|---|---|---|---|
| The leader's tunnel | **89 to 99% busy**, in the other two runs | | | Nothing |
| Leader: each worker | 10 / 11 / 8 / 0 / 71 | 11 / 28 / 10 / 0 / 51 | 14 / 30 / 10 / 0 / 46 | Requests and replies |
| Sequencer | 21 / 0 / 0 / 0 / 79 | 50 / 0 / 0 / 0 / 50 | 62 / 0 / 0 / 0 / 38 | Requests and acknowledgements |
| Each peer thread | 12 / 5 / 2 / 0 / 80 | 46 / 50 / 3 / 0 / 1 | **41 / 44 / 15 / 0 / 1** | Entries |
| Log writer | 5 / 3 / 1 / 7 / 85 | 5 / 0 / 0 / 5 / 91 | 52 / 0 / 0 / 38 / 9 | The disk |
| Follower: network thread | 12 / 3 / 1 / 0 / 83 | 17 / 6 / 12 / 0 / 65 | 16 / 21 / 8 / 0 / 55 | Entries |
| Log writer | 2 / 0 / 0 / 3 / 96 | 27 / 0 / 0 / 7 / 66 | 37 / 0 / 0 / 16 / 47 | The disk |
| Disk busy | Leader 63 to 69, follower 25 to 28 | **98**, at 577 MB/s | | |
| Idle cores | Leader 2.7 to 3.8 of 8, follower 7, gateway 5 to 7 | Threads spin | Threads spin | |

**Why the last were last.**

- **Separate machines wait for the leader's link.** Its one thread passes 150,000 to 230,000 packets/s, and every command takes two. The slowest requests stood for seconds in the
  tunnels, and then in their gateways, whose sessions were full. No follower is slower than the others: entries and acknowledgements stand in the same queue. A second
  limit is behind that one: a single TCP connection carried 71 to 85 MB/s, and sixteen together 576. A follower needs 92 MB/s, so one flow carries about 250,000 commands/s.
- **`disk` waits for the shared disk,** which is always writing. The last replica is the one whose previous write had just begun, so it changes from entry to entry.
- **`emulated` waits for the leader's two peer threads,** which are never idle, and each send to two followers in turn. That is the 33 between the leader's own write and the third one, with the
  way there and back. The tail from the fourth replica to the last is 9.

So separate machines need fewer packets, `disk` is at its limit, and `emulated` needs [shorter waits for sends](latency-budget.md).
