# An overload of slow queries got neither `ok` nor `busy`

**Found by.** An independent model tester of the known issues.

**Symptom.** 32 sessions sent 200 queries/s that took 10 ms each. None got `ok`, and nearly all `not_leader` after 5 s.

**Cause.** The leader counted a query as served when it accepted it, and measured no wait after that. Once the wait exceeded the clients' retransmission timeout, it
executed only copies that nobody awaited.

**Fix.** The leader [measures and limits the backlog of queries as it does that of commands](../../standing-queues.md), and sessions see the wait too. 587 of the possible 600 now get `ok`,
at a median of 0.27 s, and the others `busy`. The backlog of a slow state machine's commands has the same bound, since their delay ends with their application.

**Not needed.** Discarding the queries of closed connections: the wait now stays below the timeout.

**Test.** `OverloadControllerSlowQueriesTest`.
