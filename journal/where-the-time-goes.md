# Where the time goes

The main job is `peak.toml`: 300,000 requests/s over 2,000 connections to five replicas, here with TLS and for 10 s. It is open loop, so its time is a
request's latency, provided that the rate is held. Every run in the tables was verified. A pair of figures is p50 / p99, and a range covers three runs and all gateways.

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

## After: bundles, pacing and the overload's changes

**Separate gateways,** the workload's default, share no datagram. **Grouped** ones (`gateways = "grouped"`) are eight event loops of 250 sessions, whose requests share [bundles](separate-machines.md#filling-the-datagrams) of up to 8,900 bytes.
The grouped column is commit 65fdc940, in three runs that alternated with 3861daef and the probe. The separate one is d31109e0, in two runs on other machines. The one-host columns are daebf06c with grouped gateways, on a
host whose other work kept its load average above 150, so **their tails say nothing about the product**; [performance.md](../docs/reference/performance.md#peak) has quiet runs.

| | Separate machines, grouped, in ms | Separate machines, separate, in ms | One host, `disk`, in µs | One host, `emulated`, in µs |
|---|---|---|---|---|
| **Answered `ok` per second** | **288,000, 296,000 and all;** before: 121,000, 121,000 and 24,000 | **155,000 and about 190,000** | All twice; 179,000 once | All |
| Limit of that rate | All, with 24 commands per datagram | 107,000 with one, as before | Above the peak | Above the peak |
| **Latency of `ok`** | **8 to 21 / 29 to 113**, and 545 at one gateway | 98 to 772 / 1,174 to 3,691 | 451 to 860 / 1,851 to 33,554 | 104 to 124 / 219 to 541 |
| Limit of that latency | 10 to 14 / 77 to 116; idle, 3 to 4 / 5 to 7 | 35 to 7,481 / 49 to 7,659, as before | 492 to 673 / 5,224 to 20,919 | 59 to 66 / 194 to 1,166 |
| Over the limit, at p50 | 0.8 to 1.5 times | Neither holds the rate | 0.8 to 1.3 times | 1.8 to 1.9 times |
| Phase: in the gateway, until the send | 0.03 to 0.05 / 0.2 to 6 | 0.02 to 5 / up to 1,862 | 14 to 21 / 80 to 135 | 3 to 7 / 46 to 75 |
| To the leader's socket | 2.7 to 8.3 / 14 to 37, with the way back; once 510 | **55 to 321 / 1,141 to 3,691**, likewise | 4 to 5 / 11 to 51 | 4 to 5 / 11 to 14 |
| Until the append | 0.07 to 0.4 / 0.8 to 24 | 0.1 / 2 to 186 | 8 to 13 / 60 to 1,753 | 12 to 14 / 46 to 86 |
| Until the commit | **5 to 10 / 16 to 89** | 8 to 31 / 82 to 277 | **379 to 733 / 1,409 to 5,505** | **66 to 73 / 132 to 242** |
| Until the reply is sent | 0.1 to 0.6 / 1.0 to 2.8 | 0.3 to 0.5 / 1.5 to 2.3 | 6 to 14 / 152 to 1,442 | 3 to 5 / 25 to 66 |
| Back to the gateway | See above | See above | 26 to 46 / 132 to 532 | 10 to 13 / 56 to 93 |
| Replicas: the first has the entry, in one run | 1.6 / 6.7 | 1.2 / 8.2 | 285 / 893 | 39 / 108 |
| Half | 6.3 / 79 | 25 / 273 | 376 / 1,342 | 68 / 170 |
| The fourth | 7.7 / 87 | 39 / 399 | 419 / 3,443 | 76 / 2,798 |
| The last | 9.4 / 135 | 69 / 424 | 473 / 4,416 | 92 / 4,073 |
| The last one was | One follower in 52%; in the other runs, 60 and 66% | Each follower, in 11 to 36% | Each follower, in 23 to 30% | Each follower, in 26 to 56%, with ties |

| Computing / sending / receiving / submitting writes / waiting | Grouped | Separate | `disk` | `emulated` |
|---|---|---|---|---|
| The leader's tunnel | **69 to 83% busy** | **96 to 97% busy** | | |
| Leader: each worker | 6 / 4 / 2 / 0 / 88 | 7 / 8 / 5 / 0 / 80 | 8 / 24 / 7 / 0 / 61 | 15 / 30 / 9 / 0 / 46 |
| Sequencer | 32 / 0 / 0 / 0 / 68 | 23 / 0 / 0 / 0 / 77 | 32 / 0 / 0 / 0 / 68 | 36 / 0 / 0 / 0 / 64 |
| Each peer thread | 20 / 10 / 2 / 0 / 68 | 20 / 6 / 1 / 0 / 72 | 40 / 54 / 3 / 0 / 3 | **32 / 46 / 13 / 0 / 9** |
| Log writer | 14 / 5 / 4 / 5 / 73 | 7 / 6 / 2 / 5 / 81 | 5 / 0 / 0 / 6 / 89 | 29 / 0 / 0 / 19 / 52 |
| Follower: network thread | 26 / 4 / 3 / 0 / 67 | 19 / 4 / 3 / 0 / 74 | 9 / 5 / 7 / 0 / 79 | 20 / 27 / 11 / 0 / 43 |
| Log writer | 3 / 0 / 0 / 4 / 93 | 2 / 0 / 0 / 2 / 96 | 19 / 0 / 0 / 5 / 77 | 52 / 0 / 0 / 21 / 27 |
| Disk busy | Leader 55 to 59, follower 39 to 51 | Leader 52 to 56 | **97**, at 605 MB/s | |
| The leader's idle and stolen cores, of 8 | 2.5 to 4.2; 0.2 to 1.9 | 3.8; 0.5 | Threads spin | Threads spin |

The threads wait for the same things as before. In the `disk` run with 179,000/s, the disk was always writing, but only 324 MB/s. The guess is that other work shared it; that was not shown.

### What stands in the way

- **Separate gateways still need two packets per command,** and the leader's tunnel passes 140,000 to 220,000 per second. Nothing that was built helps them. Entry through the followers, whose machines have about six idle cores, would
  spread those packets over five tunnels. It needs channels, ordering and refusals on every follower, and was not built.
- **Grouped gateways are at the network's limit.** The probe keeps the tunnel 82 to 84% busy too, and has the same latency. Three of the four runs that had the full load and under one stolen core held the peak with at most
  744 misses in 3 million. With seven replicas and 3.6 to 3.7 stolen cores, flatlog committed 131,000/s and the probe 134,000.
- **The last follower is the one with the slowest flow.** Each pair of machines has one flow for entries, which needs 92 MB/s, and flows carry from 71 MB/s up. In one run that follower was 1 s behind and fetched, while
  the others committed in 13 ms. Several flows for each follower need a reordering buffer in the peer path. They were not built, because a real network's flow carries several times the peak.
- **One host** is unchanged: `disk` waits for the disk, and `emulated` for the sends of the peer threads.
