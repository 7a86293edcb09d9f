# Accepted requests stayed unsent until the next poll

Found by independent model testers of the libraries, in three forms. A program that submitted and then blocked elsewhere could
leave a command unsent for good.

| Form | Cause |
|---|---|
| A submit under a sustained load | The loop's `BatchPacer` kept the packet. The manual had been weakened to say so |
| Two submits and `flush_requests`, a second after one late reply | The session waited to fill a packet, by a queue delay that never aged. A flush did not reach such sessions |
| A large command after a small one | The transports have no common order, so the session waited for the datagram's reply |

Reading the code showed four siblings of the last: a batch of over 32 or a long query behind a datagram, a full congestion window, and
the return from the connection to datagrams. C and Python had all but the first form, because they flush.

**Options.**

- Limit the wait to 1 ms. A program that does not poll still sends nothing. And [the gain](../../client-packets.md#batching-by-the-queue) comes from
  sessions with a command every 13 ms, which share no packet within 1 ms. Rejected on paper.
- Let a request on the connection name the channel's last request number. The leader would have to hold such requests without ever
  losing one, and nodes of 0.4.0 would not. Rejected on paper.
- Repeat the unanswered requests on the new transport, ahead of the new ones. Each transport keeps its own order, and the leader applies a
  sequence number once, so no protocol changes. Chosen.

**Fix.** Every wait that only saves packets needs `paces_requests`, which is off by default, and `flush_requests` ends all of them. The
benchmark sets it, as do Go and Java, whose clients always have a polling thread. A request that needs the connection
takes it at once also in a paced loop. An idle channel forgets its queue delay after one batch interval.

**Cost.** A change of the transport sends up to one congestion window twice. Repeated queries [caused a collapse](../overload/repeated-queries-stop-a-session.md), so only commands are repeated. A C++, C or Python
program on a network that limits packets loses the packing, until it sets `paces_requests` or `FLATLOG_SUBMIT_COALESCED`. Python has no such switch, and packs each batch.

Three alternating runs each, on one host with volatile storage:

| Load | Before | After |
|---|---|---|
| The benchmark at 150,000/s from 2,000 gateways, whose requests `htb` limits to 75,000 packets/s: all `ok`; p50 / p99 in ms | 48 / 90, 46 / 88, 36 / 62 | 46 / 84, 51 / 97, 49 / 92 |
| C++ loop with default options at 20,000/s: p99 in µs | 99, 105, 100 | 113, 93, 102 |
| Coalesced C submits at 200,000/s: p99 in µs | 162, 159, 154 | 170, 183, 165 |
| C with 1 command in flight, per second | 11,200, 12,100, 11,900 | 11,300, 11,400, 12,500 |
| With 40 | 358,000, 354,000, 372,000 | 367,000, 437,000, 434,000 |
| With 256 | 1,091,000, 976,000, 977,000 | 1,110,000, 1,112,000, 969,000 |

An independent model tester measured a cost that this table omits. A C++ program that submits bursts without `defers_send` now makes a system call for each
request, also beyond the congestion window. Against 0.4.0, in three alternating runs on compact nodes, bursts of 64 fell from 102,000 to 122,000/s to 77,000 to 80,000/s, and 200
commands in flight from 179,000 to 245,000/s to 115,000 to 143,000/s. With an occasional 2,000-byte command and `defers_send`, 24 in flight rose from 54,000 to 61,000/s to 74,000 to 88,000/s.

**A failed attempt.** The generator flushes after every 16 requests of a backlog, and a flush now ends the packing. Polling there instead raised its lag at
3,000,000/s from 4.8 to 12 ms at p99, and omitting the call gained nothing, so it still flushes. At 1,200,000/s, p99 was then 2.7 and 3.5 ms, against
1.9, 2.1 and 13.6 before. Those runs had 1.5 to 5 s of stolen time, so a cost of about 0.6 ms there is possible and not shown.

**Remains.** A request still waits while a reply is overdue and the congestion window is full, as it would behind a full socket buffer,
and behind 16 unanswered requests if it is a long query.

**Tests.** `ClientFlushScenario`. Half of the random runs' clients are not paced, and the mutation `change_transport_early` omits the repeats.
