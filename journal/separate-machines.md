# The peak on separate machines

Problem: five separate 8-core machines with TLS and durable writes committed 140,000 to 175,000 commands/s with 0.3.0. Their
network is tunnelled through their own cores, and one host cannot imitate that cost per packet.

Questions that need separate machines:

1. What do these machines carry without flatlog? `replication_probe` has the same datagrams, fan-out and durable writes.
2. Which thread or link limits flatlog there, and does it hold the peak after the changes to packets and threads?

The smallest cluster that answers them has five voters with 8 cores. Two gateway machines saturated earlier, so it has four.

## The network is limited by packets

One run of 10 s per row, at add07cd: 2,000 connections from four gateways, TLS, durable writes and an MTU of 60,000 bytes. The
latencies are the range over the gateways, in ms.

| Program | Offered per second | Answered `ok` | p50 | p99 |
|---|---|---|---|---|
| Probe | 40,000 | 39,800 | 11 to 13 | 130 to 424 |
| Probe | 60,000 | 60,000 | 23 to 24 | 84 to 145 |
| Probe | 80,000 | 69,000 | 48 to 65 | 131 to 944 |
| Probe with 1, 2 and 3 threads | 300,000 | 78,000, 67,000, 51,000 | Up to 2,500 | Seconds |
| flatlog | 60,000 | 55,000 | 35 to 37 | 392 to 663 |
| flatlog | 100,000 | 63,000 | 98 to 319 | Seconds |
| flatlog | 300,000 | 58,000 | 170 to 3,775 | Seconds |
| flatlog, compact threads; two of the gateways did not finish in time | 300,000 | 34,000 at each of the other two | 26 to 33 | 524 to 713 |
| 0.3.0 | 300,000 | 119,000 | 447 to 4,496 | Seconds |

The leader's tunnel is one thread. It was at 87 to 99% of a core in every row in which it was sampled, and passed at most 95,000 packets/s
in and 89,000 out, whether the leader sent 52 or 173 MB/s. The guess that bytes or flatlog's own threads limit these machines was wrong.

- One datagram per command cannot exceed about 75,000 commands/s here. 0.3.0 probably commits more because refused sessions move to
  TCP, which joins a session's commands into one packet.
- At 60,000/s, flatlog's clients retransmitted 13% of their commands, on a path that lost none of the probe's.
- Dedicated threads spun on six of the eight cores, and left less than half a core idle.

## With batching, relays and the new thread layout

A second cluster ran the same load, with gateways of 4 cores and a build that has the clients' batching, the packed peer batches
and the derived thread layout. Its processors were others, so compare within this table only. Steal is that of the leader's
machine in a sample of 4 s, in cores.

| Program | Offered per second | Answered `ok` | p50 | p99 | Steal |
|---|---|---|---|---|---|
| Probe | 60,000 | 60,000 | 7 to 15 | 48 to 62 | 2.2 |
| Probe | 90,000 | 80,000 | 47 to 67 | 482 to 1,292 | 2.5 |
| Probe, one thread | 300,000 | 130,000 | 41 to 612 | Seconds | 0.2 |
| flatlog | 60,000 | 60,000 | 7 | 20 to 125 | 1.3 |
| flatlog | 150,000 | 44,000 | 35 to 48 | 251 to 331 | 3.7 |
| flatlog | 300,000 | 209,000 | 42 to 82 | 1,493 to 3,003 | 0.1 |
| flatlog | 300,000 | 151,000 | 566 to 1,091 | 2,198 to 4,362 | 0.2 |
| 0.3.0 | 300,000 | 131,000 | 365 to 4,832 | Seconds | 0.7 |

All of flatlog's runs verified, with no election. Neither program carries the peak. At that load the tunnel's thread is again at 98%,
while flatlog's busiest thread is at 40 to 47% and three and a half cores are idle. flatlog commits 1.2 to 1.6 times the probe's
rate, because its clients join commands into one datagram, which the probe's do not. At 60,000/s they retransmit 3% of their commands.

Still wrong:

- The queue of an overload stands in the network before the leader, where the leader cannot refuse it, so `ok` takes seconds.
- With almost half of the leader's CPU time stolen, it refused most of 150,000/s, and committed less than it did at 60,000/s.

## Questions for the third cluster

1. Where does the time of the peak go on separate machines, by phase, replica and thread?
2. Do these machines carry the peak if a datagram has several commands? The probe's `--group-size` answers that before anything is built.
3. Are acknowledged commands kept through power losses and partitions of separate hosts under load?

Five voters and four gateways with 8 cores each answer them.

[Where the time goes](where-the-time-goes.md) answers the first. The probe at 300,000/s offered, one run of 7 s each:

| Commands per datagram | Replicas | The leader's threads | Answered per second | p50, ms | The leader's tunnel thread |
|---|---|---|---|---|---|
| 1 | 5 | 2 | 107,000 | 35 to 7,481 | 99% |
| 4 | 5 | 1 | 218,000 | 66 | 73% |
| 8 | 5 | 1 | 249,000 | 73 | 67% |
| 24 | 5 | 1 | 249,000 | 140 | 49% |
| 24 | 5 | 2 | 274,000 | 11 to 33 | 67% |
| 8 | 3 | 1 | 257,000 | 73 | 50% |
| 24 | 3 | 2 | All | 4.3 to 4.9 | 58% |

From four commands per datagram on, the limit is no longer the tunnel's thread but each flow, which carries about 75 MB/s. Each of the probe's threads has its own connections.

**Faults,** in one run of 60 s at 60,000/s: a power loss of the leader, a partition of two voters with the leader from the other three, a power loss of all five, and a leader that only receives. A power loss drops the
writes that were not synced, and the marker was deleted as in a reboot. All four gateways verified their 4.6 million commands, and the five replicas had equal checksums. Commits stopped for 4.3 s when all five restarted.

## Filling the datagrams

The question for the next clusters: do [bundles](client-packets.md) carry the peak there, and what is the next limit? **All runs in this section have `gateways = "grouped"`:** eight event loops of 250 sessions on four machines.
Each cluster had other processors, and the hypervisor took from 0.2 to 5 of the leader's 8 cores, so only the counts of packets compare across runs.

A loop bundled only the requests that were due together. The steps, in the order in which they were found:

| Step | What the next run showed |
|---|---|
| A loop spaces its batches by the leader's rule for its followers, now `BatchPacer`. A worker takes its share of replies in datagrams | The overload's controller cut the goodput to 22,000/s of 300,000. Without the controller, 200,000/s held at 14 to 34 ms, with the tunnel at 92% |
| Bundles of up to 8,900 bytes, by the connection's segment size | No gain: the fallback for a lost bundle was nearly always on. **Wrong guess:** that a reply to a retransmission shows a loss. On two flows, the copy often wins |
| The fallback needs most large bundles of 0.5 s to be lost | 99% of 260,000/s, at 15 to 22 ms |
| A multiple of the quorum's round trip is a normal delay | The commit delay was 2.3 ms at least, and 8 at half of the capacity, which the controller had taken for a queue. A multiple of the unloaded delay came first, and raised a slow disk's p99 to 23 ms, above the 16 of its test |
| The unloaded delay decays no lower than the shortest commit; a load after an idle time is no surge | It had fallen from 3.6 to 0.9 ms in 11 s of overload. In the queueing model, the goodput fell from 70,000 to 23,000/s within 14 s |
| Replies use bundles as large as the latest request's | The peak held, with no miss, at 17 to 19 / 44 to 58 ms |
| A throttled session stays on datagrams | See the overload below |

Each change turned off by itself, in one run at 300,000/s:

| Off | Requests per datagram | Replies per datagram | Answered `ok` per second | Stolen cores |
|---|---|---|---|---|
| Nothing | 18 | 25 | 149,000 of 225,000, since one gateway was late | 3.9 |
| The loop's pacing | 5 | 22 | 74,000 | 4.7 |
| Large bundles | 4, and a third went over TCP | 15 | 129,000 | 3.2 |
| Large bundles for replies | 20 | 14 | 90,000 | 4.4 |
| The workers' share in datagrams | 12 | 14 | All | 1.3 |
| The round trip in the normal delay | 12 | 21 | 103,000 | 3.7 |

The counts of requests, here and in the next table, are up to a fifth too high, because their sample ran longer than that of the datagrams. The rates follow the stolen time as much as the change, and no gain in the rate was shown for the workers' share. On one busy host, pacing and that share together changed the median from 98 to 103 µs to 95 to 100 on `emulated`, and from 416 to 479 to 420 to 502
on `disk`, in three alternating runs.

**An overload of 600,000/s.** A session with over 32 unsent requests moved to TCP, which needs several times the packets of a bundle, so the leader's link stayed saturated at any admitted rate. These are three runs each, on two clusters:

| A throttled session | Requests per second over TCP | `ok` per second at each gateway | p50, ms | p99, ms |
|---|---|---|---|---|
| May move to TCP | 329,000; 227,000; 2,000 | 27,000 to 57,000; 15,000 to 62,000; 65,000 to 95,000 | 250 to 1,476; 137 to 4,832; 26 to 44 | Up to 5,369; 8,187; 135 |
| Stays on datagrams | 0; 3,000; 2,000 | 74,000 to 87,000; 51,000 to 118,000; 35,000 to 80,000 | 44 to 47; 26 to 58; 48 to 83 | Up to 1,451; 461; 2,433 |

So the collapse did not always begin, and did not with the rule. The last run had an election. The gateways start seconds apart, so their rates do not add up exactly.

## Hard cases

The question for the last clusters: what breaks with more replicas, sites, small packets, bad traffic and faults? Each row is one run with grouped gateways, unless noted. [Where the time goes](where-the-time-goes.md#after-bundles-pacing-and-the-overloads-changes)
has the peak itself.

| Case | Answered `ok` per second | p50 / p99, ms |
|---|---|---|
| The peak, on three more clusters | All; all; all but 744 | 17 to 19 / 44 to 58; 9 to 11 / 24 to 33; 15 to 56 / 112 to 638 |
| Seven replicas, with 2 stolen cores | 288,000; the probe, all | 22 to 25 / 225 to 232; the probe, 153 to 163 / 413 to 422 |
| Seven replicas, with 3.6 to 3.7 stolen cores | 131,000; the probe, 134,000 | 56 to 81 / 223 to 312; the probe, over 1,100 |
| An MTU of 1,500 bytes, two gateways, 100,000/s | All; 3861daef, all | 8 to 10 / 17 to 25; 3861daef, 20 to 28 / 60 to 200 |
| The same at 300,000/s | 157,000; the probe, with four commands per datagram, 88,000 | 34 / 186 to 281 |
| Bursts of 2,000 at each gateway | 98%, at the two gateways that finished | 20 to 30 / 127 to 136 |
| 200,000/s of 512 bytes, hot connections, 5% duplicates and 200 reconnections/s | 172,000 | 21 to 59 / 432 to 805 |
| Separate gateways, in four runs, of which the first preceded the rule for throttled sessions | 82,000, with two elections and 3.6 stolen cores; 127,000; 155,000; about 190,000 | 98 to 2,986 / over 1,100 |

**Sites and faults,** in 80 s at 150,000/s with 2 + 2 + 1 voters, 4 ms apart. The median was 11 to 16 ms at first. All 11.9 million commands were verified.

| Fault | Elections | Effect |
|---|---|---|
| A follower site is cut off for 8 s | None | No miss. The slowest request took 345 ms, at its return |
| The leader's site is cut off for 5 s | One, and one transfer back | The slowest request took 594 ms. 3 to 5 s later, about 0.7 s of the load got `busy` |
| All five lose power | One | No commit for 10 s, of which 3 to 8 were the replay. Requests ended in `busy`, `not_leader` or `outcome_unknown` |

The target for sites, the quorum's round trip plus 250 µs at p99.99, cannot be measured on this network, and the 5 minutes without an election were not run.

**Three runs failed their verification, through a mistake of the script.** It erased and formatted the replicas at fixed times, and a gateway whose funding had been throttled or starved for over 10 s was still sending. Each reported an index below 400 after one
above 3 million, and the replicas' logs have the new format within that run. Those runs, and the ones that a late gateway disturbed, are in no table, except for the row "Nothing" and the last run of separate gateways, whose rate is the leader's count.
