# The holder of a revoked node's key approved a payment

**Found by.** A known issue of 0.4.0, which an independent model tester reproduced.

**Symptom.** A one-voter cluster with the revoked key and a higher term ran at the node's address. A gateway left the
healthy leader for it, and got `ok` for an account without funds.

**Cause.** Only nodes and event servers had the list.

**Fix.** Leader notices carry the revocations of nodes for clients that ask. A client enforces one that a majority of a
reporter's voters report, and at least two: a stolen key can invent a membership of one. A new client handles no notice
until a majority of its configured replicas has answered and none reports another's certificate, because the impostor's
notice would otherwise remove the honest replicas from its list. `revoke` also writes `revocations` into
`tls_directory`, which every process reads.

A subscriber has one source, so it has no majority to ask, and depends on the file. So does a client that reaches only
the impostor, or that followed it before the revocation.

**Cost.** A new TLS client waits for a majority's handshakes instead of the leader's, and for at most 500 ms if no
majority answers. Each process opens the file twice a second, in the background.

**Tests.** `RevocationReportsTest`, `RevocationFilterTest.ClientEnforcesTheFileAtOnceAndAfterARestart`,
`RevocationTest.ClientRefusesARevokedNodeOnTheReportsOfTheOthersOrByTheFile`.
