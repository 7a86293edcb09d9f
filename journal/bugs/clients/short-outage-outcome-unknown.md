# An outage shorter than the timeout ended commands as outcome_unknown

**Found by.** An independent model tester of the clients.

**Symptom.** After a partition of 4.4 s, 24 of 24 C commands with a timeout of 5 s had an unknown outcome.

**Cause.** A dial relied on the kernel's SYN retransmission, whose interval is a second or more.

**Fix.** A dial on the client channel repeats an unanswered connect every 200 ms on a second socket. The first socket stays open, so a
longer round trip still connects. A timeout must still cover the outage, up to 200 ms, a handshake and the retry.
The 200 ms hold only below a round trip of 200 ms, because each repeat closes the previous one.

**Cost.** A second descriptor and five SYNs per second for each dial to a silent address, with at most 16 dials for each address.

**Test.** `SilentAddressTest.ClientRepeatsAnUnansweredConnectWithinOneDial`.
