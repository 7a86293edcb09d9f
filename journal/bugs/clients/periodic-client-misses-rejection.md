# A periodic BlockingClient never reported a rejected certificate

**Found by.** An independent model tester of the client fixes.

**Symptom.** Calls over 2 s apart, with a timeout shorter than a handshake, all returned `kNotLeader`.

**Cause.** [The expiry of rejections](blocking-client-reports-old-rejection.md) discarded a rejection that arrived between calls as soon as it was read.

**Fix.** `is_rejected` no longer expires; the new `is_rejection_recent` does. `BlockingClient` throws a recent rejection at once, and an older one at its timeout.

**Cost.** After a correction, a call shorter than a handshake can still throw the old rejection.

**Test.** `BlockingClientTest.InfrequentCallsShorterThanAHandshakeReportTheRejection`.
