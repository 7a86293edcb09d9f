# The generator's flush ended the pacing of every session

**Found by.** A model engineer's [runs on separate machines](../../overload-on-separate-machines.md). No release had it.

**Symptom.** Behind a link with a packet limit, the benchmark committed 132,000 of 200,000 requests/s, where the earlier version had committed nearly all.

**Cause.** `flush_requests` had been changed to send paced requests too. A generator that was 16 requests behind called it to send its deferred ones, so packets had 1.4 requests instead of 2, and sessions with a full congestion window moved to TCP.

**Fix.** An undeferred submit also sends the loop's deferred requests, with pacing, and the generator ends each batch with one. With an equivalent experimental change, 261,000 of 300,000/s committed.

**Cost.** On one busy host at 3,000,000/s offered, one run committed 1,318,000/s, between two without the fix at 1,384,000 and 1,464,000. The generator's lag at p99 was 3.2 ms, against 6.7 and 5.0.

**Tests.** `ClientSessionTest.UndeferredSubmitSendsTheDeferredRequestsOfOtherSessions` and `ClientFlushScenario.UndeferredSubmitAfterDeferredOnesKeepsThePacing` cover the library. No test covers the generator's use of it.
