# A session with over 1 s of slow queries unfinished got no result

**Found by.** An independent model tester of the overload control. It was a regression from 0.4.0.

**Symptom.** One session kept 150 queries of 10 ms unfinished. After the first second, none got `ok`, with a leader of either version. The library of 0.4.0 got all 100/s.

**Cause.** The burst exceeded the congestion window, so the session [moved to its connection and repeated](../clients/requests-wait-for-a-poll.md) 141 queries there.
The leader executed the first copies for 1.4 s, so the connection was silent for longer than the retransmission timeout. The session replaced it and sent everything again,
behind the copies that nobody awaited, once per second.

**Fix.** A change of the transport repeats no query, and the replies to earlier datagrams postpone the connection's silence deadline. While only queries are unsent,
a session waits for its replies before it changes the transport, as in 0.4.0. Depths of 150 and 256 now get 96 to 100/s.

**Failed attempt.** The first two changes alone sufficed for a depth of 150. At 256, some datagrams waited behind the connection's queries, the channel timed out, and the same loop began.

**Cost.** Queries beyond a congestion window, or a batch of over 32 behind a datagram, again wait for a poll, unless a command follows them. Each submit stores one more number. Not timed.

**Remains.** With a few commands among 256 such queries, a session loses several seconds before it recovers, and 0.4.0 does not. A session whose queries wait over 1 s behind
another caller's enters the loop in both versions. A leader that discards the queries of closed connections would end the first; that was not tried.

**Tests.** `ClientFlushScenario.ChangeOfTheTransportRepeatsNoQuery` and `BacklogOfQueriesIsNotSplitBetweenTheTransports`.
`LateReplyScenario.RepliesToEarlierDatagramsKeepASilentConnection` covers the postponed deadline, and `QueryBacklogTest.KnownIssueQueryBehindABacklogOfOverOneSecondTimesOut` what remains.
