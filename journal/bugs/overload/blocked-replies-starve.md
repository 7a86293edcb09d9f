# A saturated leader stopped sending after a partial write

Found by an independent model tester of requests. A client that read without a pause got no reply for 6 to 9 s.

**Cause.** Blocked connections were retried only while fewer than 8 others had replies waiting.

**Fix.** They rejoin the send queue every millisecond, whatever its length.

**Cost.** Up to 8 writes per millisecond to clients that do not read.

**Tests.** `ClientAgentTest.PartialWriteIsContinuedWhileOtherConnectionsSaturateTheAgent`.
