# An idle client reported an unknown outcome in a healthy cluster

Found by an independent model tester of the client libraries.

**Symptom.** After restarts of the replicas, 20 of 36 commands of idle blocking clients ended as `outcome_unknown`.

**Cause.** The first guess, unread input before the end of a connection, explained only a part: with all input read, 11 of 36
still did. A trace showed the rest. A watch keeps the leader's notice until its redial ends, for a leader at its connection
limit. The session dialed the restarted process on that notice, sent its command, and abandoned it when another replica's
notice arrived.

**Fix.** Such a notice permits only the connection that a session already uses. `wait_until_ready` also reads all waiting
notices.

**Tests.** `IdleBlockingClientTest`.
