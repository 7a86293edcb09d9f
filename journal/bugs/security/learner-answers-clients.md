# The holder of a learner's key could answer clients

**Found by.** A model that read the client's code while it fixed revoked-node-answers-clients.md.

**Symptom.** With scripted replicas, a client sent its commands to a learner's certificate that announced itself as the
leader of a higher term.

**Cause.** Only replicas looked at the role `learner`.

**Fix.** Clients ignore the notices of such a certificate, and give no session its connection. If it lists itself as a
voter, they dial again, to see the certificate that it got for its promotion.

**Cost.** A client has no standby connection to a learner, and learns no membership from one.

**Tests.** `RevocationReportsTest.ReplicaLeadsOnlyWithAVoterCertificate`.
