# A resumed subscription with results replayed one frame per read with timeout 0

Found by an independent model tester of the clients and consumers.

**Symptom.** Resumed after 100,000 commands and read every 100 ms, it returned its first command after 44.8 s.

**Cause.** Entries below `first_index` did not count as a backlog, so that a long replay could not hold a read beyond its timeout.

**Fix.** A read applies those that have already arrived, for up to 20 ms beyond its timeout.

**Cost.** Those 20 ms.

**Test.** `AuditFaultTest.ReadWithTimeoutZeroReplaysManyFramesBeforeTheFirstIndex`.
