# With TLS, `format` did not refuse a running cluster

Found by an independent model tester of a production deployment.

**Cause.** The check needed the client certificate, which a node's host does not have, and was silently skipped without
it.

**Fix.** It reads the commit indexes through the stream channel, with the replica's own certificate. Without that key it
warns.

**Test.** `ReplacementTest.FormatRefusesARunningClusterWithOnlyTheNodesCertificate`.
