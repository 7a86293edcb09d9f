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

## Questions for the fourth cluster

Do bundles, paced by the client and packed by the workers, carry the peak there? What does each gain, and what is the next limit?

## Questions for the last clusters

How do the old and the new code compare, and what does each change gain? What happens with seven replicas, with three sites and the loss of one, with an MTU of 1,500 bytes, with
bad traffic, and with faults near the capacity?
