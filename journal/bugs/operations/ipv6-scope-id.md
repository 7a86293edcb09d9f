# Clients dropped the scope id of a link-local address

Found by an independent model tester.

**Symptom.** With hosts such as `fe80::1%eth0`, the Python client failed with `Invalid argument`.

**Cause.** It kept only the host of each `getaddrinfo` result.

**Fix.** It connects to the whole socket address.

**Cost.** None.

**Test.** `test_link_local_address_keeps_its_scope_id` in clients/python/tests/test_connections.py.
