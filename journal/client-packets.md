# One datagram per command, and what to do when that is too many

All runs had five replicas, 2,000 connections with the peak's mix, and `emulated` storage, which is not durable, on a 32-vCPU machine
with loopback. All were verified. Phases lasted 0.5 to 2.5 s, with 200,000 accounts. Times are in ms.

## Problem

At 1,200,000/s offered, the leader committed 730,000 to 780,000/s and refused the rest. On separate machines whose network carried 75,000
packets/s, the clients kept sending one datagram per command, and latency rose to seconds.

## Roofline

A gateway sends 600 commands/s on average at this rate, so within 1 ms it has almost nothing to batch. The leader must receive and send
about 1,200,000 datagrams/s each. These are the shares of `perf` samples at that rate, in µs per request:

| Threads | Send | Of that, loopback delivery | Receive | Everything else | Total | Cores at 1,200,000/s |
|---|---|---|---|---|---|---|
| Workers | 3.5 | 1.3 | 0.9 | 0.6 | 5.0 | 6.0 |
| Generator | 4.2 | 1.4 | 1.0 | 2.2 | 7.4 | 8.9 |

The kernel's part is flat, with no symbol above 4%. So the workers are within 15% of what `sendmmsg` and `recvmmsg` allow, and the machine is
full: 10 CPUs for the replicas' own threads, 2 for peers, 7 workers, 9 for the generator and 4 for the rest. GSO and GRO need one
destination or source, which separate gateways do not share.

## What each change gained

Single phases in one run, unless noted.

| Change | Side | Effect |
|---|---|---|
| A busy worker keeps to its own socket, batches grow sooner, and channel lookups are prefetched | Leader | Five workers at 800,000/s: commit p50 0.73 and 0.51, then 0.23 and 0.30. Nothing at the peak |
| Seven workers and two peer threads instead of five and three | Leader | Without batching, 1,000,000/s collapsed before, and 1,200,000/s now holds |
| A session batches while its replies show a queue | Library | Five workers at 1,000,000/s: p99 186 to 4.5, with an earlier rule that used only the leader's input delay. Nothing below saturation |
| Deferred sessions share one `sendmmsg` | Library, generator | 800,000/s: p99 5.1 and 4.0, then 1.5 and 1.5 |
| Four gateway groups per generator thread instead of 28, and windows that restart at their first slot | Generator | 1,200,000/s: p50 2.3 to 1.3, p99 4.9 to 2.9, on different machines |

## Batching by the queue

A reply states how long the commit took, so the rest of its round trip is the network and the leader's input queue. What exceeds the
channel's minimum is a queue of packets. The session then spaces partly filled packets by four times that, but never waits past the
reply to its last one. So a stale measurement, such as after a pause, costs at most one round trip.

With the clients' link limited to 75,000 packets/s by `tbf`, on a noisy host:

| Offered per second | Committed | p50 / p99 | Retransmitted |
|---|---|---|---|
| 150,000 without batching | 86,000 | 235 / 877 | 26,497 |
| 150,000 | All | 41 / 70 | 0 |
| 250,000 | 238,000 to 243,000 | 64 / 114 and 71 / 340 | 4 and 0 |
| 300,000, more than fits in full packets | 201,000 to 290,000 | 168 to 197 / over 1,000 | 14,000 to 65,000 |

The last row is not solved. The queue is in front of the leader, which sees no overload, and the clients do not refuse by their own measurement.

The retransmission timer had a sample for every request, so it forgot a varying delay within one round trip. Late replies now widen it. In
the simulator, with every tenth round trip four times as long, 43 of 400 commands were sent twice before, and at most 16 now.

## Tried without gain

- **GSO for a flush's packets of equal size** ("Send a client's packets of equal size with segmentation offload", removed by the next
  commit). At 1,200,000/s the generator's median lag fell from 0.15 to 0.27 to 0.09 to 0.16. But p99 was 1.7, 22.9 and 4.1, against 2.1, 1.8 and 1.7,
  and 1,400,000/s collapsed in two of three runs. The runs with GSO were longer, so the comparison is not exact. The guess is that a late
  generator batches each session's commands, which the workers then lacked.
- **`pause` in idle polls**, for the sake of a sibling hyperthread; **prefetching the session**; **a batching threshold of 0.6 instead of 0.2**. Six
  alternating phases each showed no change of the median.
- **Ten generator threads and six workers:** p99 5.1. With seven workers and three background CPUs: 2.3 to 3.1, as with nine.
- **72 groups at the peak:** the median fell by 6 µs, and p99.99 rose.

Not built:

- **Several sessions in one datagram.** It would multiply the benchmark's rate, because its sessions share event loops. Separate gateways would gain nothing.
- **`IP_PMTUDISC_DO`**, which saves the 2% of IP identifiers. Paths with an MTU below 1,428 would lose datagrams altogether.

## Results

Three alternating runs of commit a6d6aff and of this design, on a quiet machine. The later build also has the other changes of that time, such as two peer
threads. Its rows except 1,200,000/s still had GSO.

| Offered per second | Before: committed; `ok` p99 | After |
|---|---|---|
| 300,000: p50 / p99 in µs | 127 / 231, 119 / 236, 111 / 222 | 133 / 242, 121 / 223, 118 / 218 |
| 1,000,000 | 687,000 to 800,000; 4.0 to 6.0 | All; 0.8 to 1.0 |
| 1,200,000 | 732,000 to 778,000; 4.9 to 12.9 | All; 2.06, 1.78 and 1.69 |
| 3,000,000, after 0.5 s | 1,922,000 to 2,243,000; 47 to 129 | 1,857,000 to 2,247,000; 26 to 31 |

On three other machines, 1,200,000/s had a p99 of 2.0 to 4.1 in most phases, and 3,000,000/s committed 1,680,000 to 1,870,000/s without GSO.
At 3,000,000/s the generator is saturated, and its lag is 7 to 16 ms at p99.

**The move to TCP** after a `busy` was already gone. A session still moves with more than 32 unsent requests. In the simulator, a late detection let
that happen, and the client agent's rounds then kept p99 at 25 to 30 instead of under 20. On the real machine, a load just above the workers' capacity, from
1,400,000 to 1,800,000/s, had a p99 of 130 to 300 in its first second. The guess is that overflowing sockets lower the throughput, which the
[detector](overload-detection.md) takes for a dip until the queue has stood for two periods.

## Uneven sockets

That guess was incomplete. Near the capacity, the wait in front of the log had a p50 of 0.1 to 0.3 and a p99 of 17 to 60: a few requests had all of the queue. The slow ones had come in datagrams, and later over
TCP, after their sessions had backed up. The kernel assigns a source port to a socket by a hash, and the generator's 36 ports spread unevenly over 7 sockets, as those of a few gateway processes would. A busy worker helped
the *next* socket that was 150 µs behind its own. Under load nearly every socket is, so the busiest one got one helper. It now helps the one that is furthest behind.

Single runs with 300,000 accounts. Each cell has the `ok` p99 of two successive phases of 0.5 to 1.5 s, and all are from one machine, except where noted.

| Offered per second | The next socket | The oldest: kept | And sockets by channel id |
|---|---|---|---|
| 1,200,000 | 6.5, 11.9 | 3.8, 3.6 | 3.2, 6.6 |
| 1,700,000 | 382 after 1,500,000/s, with refusals, on another machine | 6.0, 10.4, with no refusal | 5.9, 13.5 |
| 3,000,000 | 33, 24, on another machine | 41, 24 | 93, 239 |
| 1,800,000, with 4 workers and 10 generator threads | 12.6, 4.9 | 13.2, 5.7 | 14.0, 4.0 |

- **Sockets by channel id** was a three-instruction `SO_ATTACH_REUSEPORT_CBPF` program. It gains nothing once workers help the oldest socket. At 3,000,000/s it committed over 2,250,000/s, with longer queues. Except in
  the first row, these runs also had the next option, and the last one both.
- **Larger groups for a client agent with a backlog,** 64 connections per poll as in an overload, did not prevent the collapse by themselves: p99 was 279 against 382.
- **An input delay target of 1 instead of 1.75** gave the 4.0 of the last row, and 619,000/s instead of 667,000. It was not kept, because its cost with more workers was
  [larger](overload-detection.md#goodput) and was not measured again.

**The generator's share.** With 4 workers it is not saturated: its lag is 0.1 at p99, the library gives every refusal, and the steady p99 is 4.9 to 5.7. At 3,000,000/s its median lag is 2.6 to 3.0, and it reads replies 2 to 3 late.
From the submission to the reply's arrival, p99 is still 18 to 22 there. The guess is that such late clients send in bursts and follow the request interval late; that was not tested. At 1,200,000/s that p99 is 1.7 to 2.9, of the client's 3.7.

**Still open.** On a busy host with 3 workers, a load just above the capacity had a p99 of 200 for 0.5 s. The slowest requests were those of the busiest sessions on TCP. Their limit of bytes in flight, divided by a
round trip of 10, is about their rate, so they probably queue in their own buffers, where the leader measures nothing. Up to eight connections of one client agent wait for the same reason. A refusal in the library
by the age of its backlog would bound both. It was not built, because a bulk load that keeps its window full looks the same there.

## Bundles

[Earlier](#tried-without-gain), several sessions in one datagram were rejected because separate gateway processes gain nothing. That is still true. But a gateway process
with many connections is the usual client, and no other change could lower the kernel's 4.4 µs per request on the workers and 5.2 on the generator.

| Option | Assessment |
|---|---|
| One channel for a whole event loop | The fewest bytes, but a new identity, order and retransmission scheme, beside the old one for 0.3.0 |
| GSO and GRO | As many packets on the wire, padded to one size |
| **Sealed packets, concatenated** | Chosen. 26 bytes for each packet, and 16 more with TLS. Channels, keys and replay checks are unchanged |

Replies bundle well without a search of the queue, because the requests of one datagram stay together in the log. [The results](request-queues.md#results) compare runs with and without bundles.
