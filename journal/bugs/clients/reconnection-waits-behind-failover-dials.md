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

The slowest request in ms, on `emulated`, with under 1.4 s of stolen time per run. All runs verified, and only the marked one had misses. The short workload lasts 5 s instead of 12.

| Build | Workload | Kill | Pause of 200 ms | Outside both |
|---|---|---|---|---|
| Before | Full; short | 833; 827 | 850; 923 | 610; 701 |
| Borrowing again and the dial order | Short | 9.1 | 71 | 26 |
| And the change of `reconnect_session` | Full, three runs | 7.3, 8.3, 14.3 | 77, 72, 76 | 3.0, 4.5, 6.6 |
| Before, with TLS: 20,883 misses | Short | 5,537 | 5,537 | 3,884 |
| Borrowing again and the dial order, with TLS | Short | 19 | 79 | 53 |
| And the change of `reconnect_session`, with TLS | Full | 7.8 | 75 | 11 |

Of the pause's remaining time, 55 ms are the commit gap, and the rest is the commit of about 35,000 retries. Each run has 12 blocking switches on hot threads, all during the pause, probably one
for each thread that `SIGSTOP` stops. With standby connections and TLS at the peak, one run each, a kill took 5.6 ms before and 7.0 after, and a partition 64 in both.

**Tests.** `DialBacklogTest`. `ReplyToAnAbandonedLoanIsDiscarded` now expects the retry on the watch connection.
