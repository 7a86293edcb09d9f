# Frames that had waited in a socket made a node look current

Found by a model that read the stream code.

**Symptom.** An observer or a follower that resumed after a pause reported a low `staleness_ns`, although its source had been
silent or far ahead for seconds.

**Cause.** The stream and the parallel fetch subtracted a frame's `staleness_ns` from the time at which they read it.

**Fix.** They subtract it from the last time at which the socket was known to be empty. Frames also wait at the source while
the socket is full, which the receiver cannot time. So an observer whose input has waited for 3 election timeouts takes its
next staleness from a new connection.

**What remains.** Time in the network is not counted, since the nodes share no clock. A subscriber uses staleness only to choose
its source, and reads the later frames in the same call.

**Cost.** An observer reconnects once after a pause or a catch-up.

**Tests.** In `FailoverTest`: `HeartbeatsThatWaitedInTheSocketDoNotAdvanceTheFreshness`,
`FramesThatWaitedAtTheSourceDoNotMakeAnObserverCurrent`.
