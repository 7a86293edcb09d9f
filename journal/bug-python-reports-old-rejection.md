# The Python client reported the rejection of a replaced certificate

**Found by.** An independent model tester of the client fixes.

**Symptom.** After a partition, a call 5 s after the certificate was replaced returned `PERMISSION_DENIED`.

**Cause.** A [background dial](bug-dead-hosts-delay-python-client.md) kept its `HandshakeError` for up to 30 s.

**Fix.** A dial that was rejected in the background is repeated and awaited.

**Cost.** One more handshake for each such replica, or one whole handshake timeout if it has become silent.

**Test.** `test_rejection_of_a_background_dial_is_not_reported_later`.
