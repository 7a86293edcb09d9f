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

**Cost.** A change of the transport sends up to one congestion window twice, and a repeated query runs twice. A C++, C or Python
program on a network that limits packets loses the packing, until it sets `paces_requests` or `FLATLOG_SUBMIT_COALESCED`. Python has no such switch, and packs each batch.

**Remains.** A request still waits while a reply is overdue and the congestion window is full, as it would behind a full socket buffer,
and behind 16 unanswered requests if it is a long query.

**Tests.** `ClientFlushScenario`. Half of the random runs' clients are not paced, and the mutation `change_transport_early` omits the repeats.
