# Python client

## Problem

Python needs commands, queries and subscriptions with the guarantees of the C++ library. The client was written from
the protocol documents alone, to test them. Every byte layout was right on the first run. The gaps were in behaviour:
which certificate fields to check, what to do with a `leader_id` that `cluster.toml` lacks, how long silence is, that
closing a connection at the first `not_leader` turns the other refusals into unknown outcomes, and that the log holds
declined commands. They are now in the documents.

## Design

- **The caller's thread does the I/O.** An I/O thread would add two interpreter-lock handovers to each call (reasoned,
  not built). The keep-alive thread has its own connection, so it shares no lock with calls and cannot use up their
  timeouts.
- **One engine.** A single call is a pipeline of one request, and registration and keep-alive use it too, so the retry
  table exists once. Against a bare `send` and `recv` on the same socket, alternately, p50 was 464/412, 428/396 and
  448/470 µs: a special path for single calls could gain about a tenth at most with compact threads.
- **No `watch_leader` connections.** They save up to 3 election timeouts when a leader is paused, and cost a connection
  per replica and a thread to read them. A killed leader closes its sockets: one such failover took 20 ms.
- **The timeout of a pipelined call restarts on progress.** A deadline for the whole call would depend on the list's
  length, and one per command would take a timeout per window when the cluster is down.

## Speed

The first run (load average 66) gave 167,000 commands/s pipelined, 838,000/s subscribed and 2,230,000/s from
`flatlog tail`, so pipelining was the worst gap. Three variants ran alternately with builds paused, though the load
average was still 20 and the spread is large. Thousands of 64-byte commands per second, 60,000 per run:

| Variant, each including the one above | Window 256 | Window 1,024 |
|---|---|---|
| First version | 343, 204, 298 | 415, 231, 375 |
| Reply loop without method calls, enum lookups or the NamedTuple constructor | 379, 317, 313 | 419, 377, 461 |
| Writes of 64 requests | 382, 359, 419 | 411, 419, 480 |

With one write per window, the client waited while the cluster worked and the reverse. Smaller writes overlap the two:
a median gain of 20% at the default window, and none at 1,024, where the client was already the limit. The reply loop
gained 6% and 12% in the median, which is within the noise. What remains is 2.0 to 2.4 µs of client CPU per command.
The 200,000-command benchmark is slower and noisier: 227,000 and 250,000/s before, 233,000 to 359,000/s after.

Skipping the NamedTuple constructor in the subscription gave 579,000/s against 451,000 and 520,000/s in adjacent runs.
That is one comparison, because the series reached its time limit, and the very first run was faster than all of them.

Not changed: a short subscription takes 2 to 10 ms, and a short `flatlog tail` 13 to 27 ms, of which `flatlog --help`
alone takes 9 ms.
