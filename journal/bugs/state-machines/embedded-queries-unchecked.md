# A change to queries alone is never detected

**Open.** Known since the result checks were built. One fix was tried and undone.

**Symptom.** A leader whose embedded `execute_query` has changed without a new version gives its own answers for as long as it leads.

**Cause.** Only the leader executes a query, so there is nothing to compare. The state that it reads is the majority's.

**Failed attempt.** In commit 3d3899a, the leader sent each query to all voters in two new frame types. Each executed it at the leader's commit
index, and the leader returned the result of a majority. At most 256 checks, or 16 KiB of queries, were in progress, and they finished in
order. That corrected a changed leader's answers, and cost about 1 ms at 10,000 queries/s, the only load that its author measured.

An independent model tester of embedded state machines then showed what it did to correct programs:

| Trigger | With the checks | Without | Cause |
|---|---|---|---|
| One follower executes queries three times slower, and the other crashes | No command result for 3.2 to 5.3 s | 24 ms | There was no flow control per voter, so appends waited behind queries that were already answered. |
| One client with 256 queries of 600 µs in flight | 13 to 21 terms in 10 s | None | A voter executed up to 256 queries without reading the clock. |
| One stopped voter, and 0.1% loss of peer datagrams | Query p99 of 99 ms | 4 to 7 ms | A lost frame delayed all checks by an election timeout. |
| 6,000 queries/s of 100 µs | Command median of 50 ms | 2 ms | The leader and the followers executed each batch in turn. |
| 1,000 queries/s of 4 KiB, at a round trip of 10 ms | 371/s | 1,000/s | All clients shared the 16 KiB. |
| Saturation | About 70,000 queries/s | About 315,000/s | |
| A query whose result differs between voters | `busy` | Served, as by 0.2.0 | No result had a majority. |

The bug needs a program that breaks the [version rule](../../../docs/guide/embedding.md#versions), whereas these outages hit programs that keep it. So the checks were
removed, and no release has their frames. Another attempt needs flow control per voter, a time limit per poll and fast retransmission. It would
still not cover an upgrade from 0.2.0, whose followers execute no query.

| Alternative | Why not |
|---|---|
| Compare only while build ids differ | Those of an embedded state machine are random, so they always differ. |
| Execute at each follower's present index | Under load the indexes, and so the results, would rarely match. |
| Put queries in the log | A new entry format, and a disk write for each read. |
| Mark a contradicted leader as outvoted | One query that reads a clock would then stop every replica in turn. |

**Test.** `DivergenceScenario.KnownIssueChangeToQueriesAloneIsNotDetected` is the expected failure.
