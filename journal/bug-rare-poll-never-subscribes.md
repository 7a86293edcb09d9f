# A subscription that is read with timeout 0 every 12 s gets nothing

Found at 24f6fe1 by an independent model tester of the clients and consumers.

**Trigger.** On a healthy cluster, drain a C subscription with timeout 0 every 12 s.

**Symptom.** No command in 100 s, and "unavailable" with `invalid_request` from every node; a second run had the same error. An interval of 8 s works.

**Cause.** One read dials, and only the next sends the request (src/stream/stream_connection.cc). By then the node has rejected the idle connection (src/replica/consumer.cc).

**State.** Not reached: no fix was tried.
