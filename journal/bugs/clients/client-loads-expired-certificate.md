# A gateway replaced its valid certificate with an expired one

Found by an independent model tester of TLS and access.

**Symptom.** The gateway logged a reload, and was refused at its next connection.

**Cause.** A client's reload checked only the start of the validity.

**Fix.** It checks both dates.

**Tests.** `TlsTest.ClientKeepsItsCertificateIfTheNewOneHasExpired`.
