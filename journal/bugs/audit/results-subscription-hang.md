# A subscription with results ignored its timeout

Found by an independent model tester of the clients. While only a lagging node without a leader answered, Go's `Read`
and `Close` blocked for good.

**Cause.** The check that the start index is committed looped without a deadline.

**Fix.** Its stream outlives the call, which reads it only until the caller's timeout.

**Cost.** None.

**Test.** `AuditFaultTest.ReadReturnsAtItsTimeoutWhileOnlyALaggingNodeAnswers`.
