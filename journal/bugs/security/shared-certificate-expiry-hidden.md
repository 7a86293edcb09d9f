# One renewal hid the expiry of a shared certificate

Found by an independent model tester of TLS and access. One of the operator's tools found that a client's intermediate CA was
ignored too.

**Symptom.** One connection with a renewed `client.pem` cleared the alert for all gateways that still used the old one.

**Cause.** A node kept only the latest full handshake's leaf for each name.

**Fix.** Each connection, resumed or not, holds a reference to its expiry, which includes its intermediates. A certificate
counts while a connection uses it, or while it is the latest of its name.

**Tests.** `TlsTest.RenewalHidesNoCertificateThatIsStillInUse`.
