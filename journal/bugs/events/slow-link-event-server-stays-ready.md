# An instance behind a slow link counted as current

**Found by.** An independent model tester of the event server.

**Symptom.** `/readyz` answered 200 at a lag of 45 s.

**Cause.** A frame's staleness was counted from its arrival, but it had waited in the node's send buffer.

**Fix.** `DeliveryProbe` asks the stream's node for its commit index every second, on a new connection. The instance is current
only up to the first probe that it has not caught up with, or that has no answer. That costs the node one short connection a
second, and works with nodes of 0.4.0. An echo in the stream would also correct observers, which still have this error, but needs
a new frame in both directions. Deriving the delay from log time was rejected, because that lags after an outage.

**Test.** `test_time_lookup_waits_for_the_events_in_the_network`.
