# Renewing a running gateway's certificate did not end its alert

Found by an independent model tester of a production deployment.

**Cause.** A node learns of a renewal only from a handshake, and a healthy gateway never reconnects. A node also kept
reporting a revoked certificate without a successor.

**Fix.** A client replaces the connections of a renewed certificate once that expires within 31 days, a sixteenth of
them every half second. The renewal must have the same subject and issuer, so that no working connection is given up for
a certificate that the nodes may reject. A node forgets a revoked certificate.

**Cost.** One reconnection for each such connection, after which its unanswered requests are resent.

**Test.** `TlsTest.ClientReplacesOnlyTheConnectionsOfARenewedCertificateThatExpiresSoon` and
`TlsTest.ExpiryOfARevokedCertificateIsForgotten`.
