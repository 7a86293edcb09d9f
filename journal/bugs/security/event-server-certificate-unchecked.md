# The event server neither checked nor reported its certificate

**Found by.** An independent model tester of the event server.

**Symptom.** After a renewal without `--host`, no consumer could connect while `/readyz` succeeded. An expiry was not reported, and an expired
certificate was accepted at startup.

**Cause.** Its `TlsContext` was that of a client, and the hosts were checked only when a port was opened.

**Fix.** Every load runs a node's verification, with the role `subscriber` and the hosts of all ports in place of the node's name. `clientAuth` is
needed only with `--peer`. The instance exports a node's expiry metric for itself, its CA and its clients, and fails `/readyz` once its certificate or
CA has expired.

**Remains.** A client checks only the dates of a reloaded certificate. Refusing more would also keep the previous `ca.pem`, and a client's certificate
need not be from a CA that it trusts.

**Test.** `tests/clients/test_event_certificates.py`.
