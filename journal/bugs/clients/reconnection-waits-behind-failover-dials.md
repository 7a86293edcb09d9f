# After a failover without standby connections, a reconnecting session waited for all other dials

Found by a benchmark with 5,000 sessions, 600,000 requests/s and 200 reconnections/s. Commits resumed 5 ms after a kill of the leader, but the slowest
request took 450 to 900 ms, all of it before the leader's socket.

**Wrong guess:** that the watch connections, which the sessions share until their own are dialed, cannot carry the load. The report's `not_reconnecting` had
a maximum of 71 ms in a run whose slowest request took 923. And the maximum fell by 100 ms for every 100 ms after the kill, so those requests all waited
for one moment: the end of the 5,000 dials.

**Cause.** A session could borrow the watch connection only once per term. If it lost its connection during those dials, it joined the end of their queue
with nothing to send on. So did a new session, which cannot register on a borrowed connection.

**Options.**

- Always borrow after a loss. A lone session's loss mostly means that the leader has exited, and a command sent on its watch connection would
  get an unknown outcome for no gain. A refusal at `max_connections` would also be bypassed. Rejected on paper.
- Only dial such a session first. A loop's next connection can be behind 16 dials of each other loop, which is 60 to 90 ms with 36 loops. Not run alone.
- Let `reconnect_session` ignore a borrower. That would change only the benchmark. Rejected.

**Fix.** A session also borrows while other sessions do, or while the process has a backlog of dials to the leader. One that cannot borrow gets the loop's next connection.
`reconnect_session` now resends at the next poll, as a real reset does; before, the session's requests waited for its next submit or its dial. That part concerns only load tests.

**Tests.** `DialBacklogTest`. `ReplyToAnAbandonedLoanIsDiscarded` now expects the retry on the watch connection.
