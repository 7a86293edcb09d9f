# BlockingClient reported the rejection of a replaced certificate

**Found by.** An independent model tester of the clients.

**Symptom.** A call 5 s after the certificate was corrected threw the previous rejection, if a handshake took over 20 ms.

**Cause.** An idle client does not redial, and a rejection counted until the next dial had finished.

**Fix.** A rejection counts for 2 s from the last time that its dial was seen pending. That also covers a rejection that arrived between calls.

**Cost.** It caused [a regression](periodic-client-misses-rejection.md), whose fix reports an older rejection at the call's timeout.
A call within 2 s of a rejection may still report it.

**Test.** `RejectedBlockingClientTest.OutdatedRejectionIsNotReported`.
