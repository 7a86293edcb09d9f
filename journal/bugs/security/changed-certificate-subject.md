# A certificate with another subject stopped a client until its session expired

Found by an independent model tester of the client libraries.

**Symptom.** From the next connection on, every command got `invalid_request`, for 60 s by default.

**Cause.** The libraries kept a session that the leader refuses to the new subject.

**Fix.** They treat that refusal as `session_expired`, which also says that this attempt was not applied, and register a new
session.

**Tests.** `BlockingClientTest.SessionOfAPreviousCertificateSubjectIsReplaced`, and the Python test of that name.
