# A certificate named like a node got the role peer

Found by an independent model tester of the client libraries.

**Symptom.** `issue-certificate --name node-17` wrote a replica's certificate, although no table had that id.

**Cause.** The name implied the role, and only `--replica` needed the table.

**Fix.** A new certificate with such a name needs the table too.

**Tests.** `RevocationTest.NodeNameWithoutATableGetsNoCertificate`.
