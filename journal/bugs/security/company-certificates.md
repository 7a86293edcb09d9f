# Two faults with a company's certificates

Found by an independent model tester of deployments.

| Symptom | Cause | Fix |
|---|---|---|
| A `ca.pem` with only the issuing CA was refused. With its root, every CA below that root could grant roles. | OpenSSL requires a self-signed anchor by default. | The C++ and Python contexts accept a partial chain. |
| The expiry of a client named `node-17.gateways.example.test` went unreported. | Nodes were recognized by the prefix of their name. | A connection is a node's if it has authenticated a node id. `issue-certificate` reserves only `node-` with a number. |

**Tests.** `test_issuing_ca_is_trusted_without_its_root`, `TlsTest.ExpiryIsReportedForAClientWithANodesPrefixAndNotForANode`.
