# A consumer kept its connection after the replacement of the CA

**Found by.** An independent model tester of access control.

**Symptom.** After all documented steps, a Kafka consumer whose certificate had no successor still got new events.

**Cause.** A reload affected only new handshakes, and the procedure restarted nodes but no event server.

**Fix.** Each connection records the public key of the CA that verified it, in its TLS session so that a resumption
keeps it. Every process closes the connections of a CA that leaves `ca.pem`. The procedure needs no restart.

**Cost.** The nodes reconnect at once instead of one by one, which can cause an election.

**Tests.** `RevocationFilterTest.RemovalOfACaClosesOnlyItsConnections`,
`test_removal_of_the_ca_closes_open_connections`.
