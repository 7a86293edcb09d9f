# A full table evicted a connected session

Found by an independent model tester of requests. A session got `session_expired` 50 ms after its connection closed, and
also after it had moved to a new connection.

**Cause.** The time to reconnect ran from the last request instead of the close, and the close of any connection that
the session had used counted.

**Fix.** The `ConnectionTable` has the time of each close. A session keeps two connections, since a delayed request of
the old one can arrive last, and is disconnected only when both have closed. A close is timed by the sequencer's next
timer run, so an eviction can be one heartbeat interval late. If the slot has closed another connection by the time the
evictor first looks, that later close counts.

**Cost.** None beyond [the table itself](unanswered-registrations-fill-table.md).

**Tests.** `SessionEvictionScenario.IdleSessionHasTimeToReconnect` and `SessionIsKeptWhenItsOldConnectionCloses`.
