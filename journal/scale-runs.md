# The runs of 0.1 on separate machines

These figures were the manual's until 0.4, and were not measured again. Later versions serve streams in the same way, but send commands in datagrams and detect a failed
leader sooner, so read the client latencies, the leader's CPU and the failover gaps as a baseline. [scale.md](scale.md) has what the runs revealed.

## Method

Unless a section says otherwise, the machines are small AMD EPYC virtual machines, [deployed](../docs/operations/deployment.md) with TLS, durable writes, compact threads and the default timeouts. Their network is tunnelled through their own cores, with a round trip of 2 to 3 ms and stalls of about 25 ms. Their processors differ by up to a factor of 2 and their network speed varies between runs, so compare figures within a table only. The load is `flatlog bench --config` with the mix and sizes of `workloads/peak.toml`, over 10,000 accounts per gateway. CPU is that of the `flatlog serve` process, in percent of one core.

## 1,000 subscribers on one host

```sh
flatlog bench --workload workloads/subscriber-tree.toml --directory /var/tmp/flatlog
```

One run on an idle 32-core virtual machine, without TLS: 5 replicas, 10 observers in two levels and 1,000 commands/s, while two observers and the leader were killed. All 1,000 subscribers ended with the log's checksum, after 222 disconnections. No request missed, and the longest commit gap was 15 ms. The lag from a command's timestamp to a subscriber had p50 7.6 ms, p99 15 ms and a maximum of 98 ms.

## 100 machines

There were 5 voters with 2 cores, and 30 observers (`--fan-out 2`, two levels), 4 gateways and 61 subscriber machines with 1 core. The gateways sent 4,000 requests/s, which is a stream of 1.4 MB/s.

### The leader's work

Each row is 12 to 15 s of one run, in this order. Each gateway's verifier also read the stream from a follower.

| Observers | Subscribers | Leader CPU | Leader sends, MB/s | Mean observer sends, MB/s |
|---|---|---|---|---|
| 0 | 0 | 31.6% | 7.2 | |
| 30 | 61 | 31.4% | 7.4 | 3.7 |
| 30 | 488 | 30.8% | 7.5 | 24 |
| 30 | 976 | 31.7% | 7.2 | 45 |
| 0 | 0 | 31.7% | 7.2 | |

The leader served no stream. The followers' traffic did not change between 61 and 976 subscribers.

### Machine loss and partitions

During 150 s of load, 244 `flatlog tail` processes read the same 600,001 indexes through these faults:

1. Two observers' machines, one on each level, were destroyed.
2. 7 observers and 15 subscriber machines were partitioned from the rest for 7 s.
3. An observer lost power and restarted.
4. The leader's machine was destroyed.
5. The next leader and two observers were partitioned from the rest for 7 s.
6. The first leader and one observer were replaced by empty machines.

All 244 outputs had the same checksum, and so had the states of the 34 running nodes (`flatlog admin checksum`). All four gateways' runs verified with no miss. There were two elections, with commit gaps of at most 202 and 178 ms.

## The cost of a child

One observer with 8 cores, at 98,000 commands/s (34 MB/s per stream). Its children were `subscriber_benchmark` threads on the same machine, with TLS, so the figures include the kernel's loopback path and no network card. Each is one sample of 5 s.

| Children | 0 | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| Process CPU | 49% | 71% | 81% | 91% | 124% |
| Of that, the `stream-live` thread | 1% | 19% | 29% | 44% | 74% |

From 4 children on, each costs 3.8% of a core, or 1.1 ms per MB, on top of 14%. One thread serves all children, so a node sends at most about 0.8 GB/s, however many cores it has.

## Failover between machines

Five voters and a gateway, each with 2 cores, at 5,000 requests/s over 200 connections, with 32 MiB segments. The delay is added to every packet that a machine sends. The capped disks allow 500 operations/s and 30 MiB/s. Each column is three runs of 78 s, in which a timeline on each machine applies the faults. A cell is the range, in ms, of the longest time without an `ok` reply at the gateway.

| Fault | Elections | No delay | 1 ms | 10 ms | Capped disks |
|---|---|---|---|---|---|
| None | 0 | 25–33 | 23–29 | 20–23 | 53–58 |
| Follower paused for 2 s, killed, wiped or restarted | 0 | 23–30 | 12–34 | 17–36 | 27–69 |
| Leader's writes take 40 ms more, for 5 s | 0 | 25–27 | 18–29 | 17–30 | 43–55 |
| Leader paused for 40 ms, five times | 0 | 54–63 | 43–46 | 47–49 | 52–64 |
| Planned transfer | 1 | 15–33 | 24–33 | 85–106 | 31–50 |
| Leader stopped in a rolling restart | 1 | 24–29 | 28–32 | 80–101 | 41–48 |
| Leader killed | 1 | 30–39 | 40–49 | 97–136 | 47–82 |
| Leader killed 51 times, in three more runs (median) | 1 each | 25–48 (32) | 34–67 (40) | 95–142 (110) | 44–105 (76) |
| Leader's machine partitioned for 2 s | 1 | 116–138 | 121–137 | 273–304 | 118–157 |
| Client p50 of the whole run | | 6–7 | 12–14 | 52–55 | 33–42 |

All 24 runs verified, with no miss, no false election and one term per election. Gaps up to those of the first row are the network's and the disks' own, and hide anything shorter.

The messages that must follow each other set a floor. A vote, the commit of the new leader's first entry and the commit of a command take one round trip each, and the reply half of one. In these runs, clients learned of the leader and resent during the first commit. From 0.3 on they do so after it, which adds one round trip.

| Floor, without disk writes | Round trips | No delay | 1 ms | 10 ms |
|---|---|---|---|---|
| One round trip between replicas, measured | 1 | 2.2 | 4.7 | 23 |
| Transfer | 3.5 | 8 | 16 | 81 |
| Leader killed: adds the pre-vote | 4.5 | 10 | 21 | 104 |
| Leader partitioned: adds at least 100 ms of timeout | 4.5 | 110 | 121 | 204 |
| The same with the shortest timeout of 0.2, 55 ms | 4.5 | 65 | 76 | 159 |

At 10 ms, the medians of a transfer and a kill are within 10% of the floor. After a partition the first commit took about three round trips instead of one, so that gap exceeds 250 ms.

Five replicas, a load of 3,000 requests/s and 8 spinning processes shared one 2-core machine for three runs of 9 minutes, with no election and no miss. The longest gaps were 59 to 77 ms.

## Follower faults between machines

Five voters and a gateway, each with 4 cores and its own disk, at 30,000 requests/s over 200 connections. The ledger has 50 million accounts, of which the load uses 100,000, and the log has 12 GiB. Partitions and delays of 40 ms come from `flatlog admin inject-fault`. A window lasts from the fault until the replica has caught up. Three runs of 9 to 12 minutes had each fault 11 times, and 4 rebuilds. Outside the windows, the runs' client p99 was 20 to 25 ms and their p99.99 53 to 66 ms.

| Fault | Window, s | p99, ms | Ratio to the rest: median, worst | p99.99, ms |
|---|---|---|---|---|
| Follower paused for 2 s | 2.2–2.4 | 12–40 | 0.97, 1.63 | 16–51 |
| One follower killed | 7–20 | 12–24 | 0.85, 1.18 | 20–41 |
| Two killed | 10–20 | 11–26 | 1.04, 1.26 | 28–84 |
| One partitioned for 3 s | 3.2–3.4 | 12–27 | 0.78, 1.38 | 16–38 |
| Two partitioned | 3.3–18 | 16–40 | 1.10, 1.88 | 24–68 |
| One slow disk for 3 s | 3.3–3.4 | 12–26 | 0.72, 1.27 | 15–40 |
| Two slow disks | 3.2–3.4 | 12–32 | 0.95, 1.32 | 18–44 |
| One slow link for 3 s | 3.2–3.4 | 11–31 | 0.74, 1.55 | 17–58 |
| Two slow links | 3.2–3.4 | 14–28 | 0.92, 1.41 | 20–43 |
| Follower rebuilt from an empty disk | 74–123 | 14–39 | 0.88, 1.59 | 40–80 |
| Leader's disk slow for 5 s | 5.2–5.4 | 10–32 | 0.85, 1.62 | 19–48 |

These three runs verified, with no miss and no election. The p99 exceeded 1.5 times that of the rest in 9 of the 114 windows, 4 of them with two followers partitioned, and in 13 of 226 intervals of 4 s without a fault. No p99.99 exceeded it, but a short window seldom contains one of the network's rare stalls. That noise would also hide an effect of a few milliseconds. About 58 s of a rebuild was the preparation of the empty log, which 0.2 writes at the disk's speed.

With only three of five replicas running, the leader depends on every remaining link. If one stalls for an election timeout, the leader steps down; that [happened](failure-detection.md#five-re-elections-with-three-of-five-replicas) in one of 8 such windows of other runs.
