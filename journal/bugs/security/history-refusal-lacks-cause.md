# The event server refused a certificate without the cause

**Found by.** An independent model tester of the event server.

**Symptom.** A wrong role or a revoked certificate got "the connection was closed".

**Cause.** Both are checked after the handshake, and the connection ended with `close_notify`.

**Fix.** It ends with the alert `access_denied` or `certificate_revoked`, which every TLS client reports. `flatlog history` adds the role that it
needs.

**Test.** `test_refusal_names_its_cause`.
