# The Python client reported the rejection of a replaced certificate

**Found by.** An independent model tester of the client fixes.

**Symptom.** After a partition, a call 5 s after the certificate was replaced returned `PERMISSION_DENIED`.

**Cause.** A [background dial](dead-hosts-delay-python-client.md) kept its `HandshakeError` for up to 30 s.

**Fix.** A dial that was rejected in the background is repeated. Only its second repeat is awaited: a second tester found that awaiting
the first blocked a call for 10 s on a replica that had become silent.

**Cost.** One more handshake for each such replica, or one whole handshake timeout if it becomes silent after two such rejections.

**Tests.** `test_repeat_of_a_rejected_dial_is_not_awaited` and `test_rejection_of_a_background_dial_is_not_reported_later`.
