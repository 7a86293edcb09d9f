# A subscription that was read with timeout 0 fell behind

Found by an independent model tester of the clients.

**Symptom.** After 10 idle seconds, a consumer that polled every 100 ms got a deposit 30 s late.

**Cause.** Each read consumed one frame, and the node sends a heartbeat every 25 ms.

**Fix.** A read returns nothing only once it finds no input.

**Cost.** None.

**Tests.** `FailoverTest.ReadWithZeroTimeoutPassesQueuedHeartbeats`.
