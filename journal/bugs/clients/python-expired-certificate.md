# The Python client replaced its valid certificate with an expired one

Found by an independent model tester, who read the Python client after showing the same bug in C++.

**Symptom.** With an expired or not yet valid certificate in the TLS directory, every new connection was rejected, and
nothing was logged.

**Cause.** The client used any files that OpenSSL could load.

**Fix.** Changed files are used only after a handshake in memory has verified them against `ca.pem`. The `ssl` module
has no public way to read a certificate's dates, and the handshake also checks the issuer. A refusal is logged once, and
the files are checked again at each connection.

**Cost.** One more handshake for each renewal, and for each connection while the files are invalid.

**Test.** `test_only_a_valid_certificate_replaces_the_current_one` in clients/python/tests/test_connections.py.
