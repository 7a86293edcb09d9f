# Sessions that no client knew filled the table for 30 s

Found by two independent model testers, of requests and of histories. After a disk stall of 3.5 s during a gateway's
start, every registration got `sessions_full` for half of the session timeout.

**Cause.** A client agent told the sequencer of a disconnect with a notice for the connection's last session, which it
learned from the registration's reply. A connection that closed earlier sent none. The notice was also lost at a full
queue, while the leader did not serve, and for all but one session of a connection.

**Fix.** There are no notices. A session records the connections that registered or used it, and the evictor looks them
up in the `ConnectionTable`. A datagram counts for the connection of its channel, so a late one cannot revive a session.
The simulator's recovery no longer gets an extra session timeout at a full table.

**Cost.** One more cache line per session, and 8 bytes per queued request.

**Tests.** `SessionEvictionScenario.SessionsWhoseRegistrationWasNotAnsweredAreEvicted` and
`EverySessionOfAClosedConnectionIsEvicted`.
