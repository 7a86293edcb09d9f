# `BlockingClient` aborted its application in an overload

Found by an independent model tester of the client libraries. As soon as other clients overloaded the leader, the process ended with `CHECK failed: submitted.is_accepted()`.

**Cause.** The check assumed that only a full pool or window refuses a submission. The request interval refuses one too.

**Fix.** The refusal is the call's `Completion`: `kBusy` with `kQueueFull`, as documented. The first program of the C guide called `abort` for the same refusal, and now reports it.

**Test.** `BlockingClientTest.RequestAboveTheRequestIntervalIsBusy`.
