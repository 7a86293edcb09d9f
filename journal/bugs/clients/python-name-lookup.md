# The Python client blocked in name lookups

Found by an independent model tester of the client libraries.

**Symptom.** While the name server was down, calls exceeded `timeout_s` tenfold, and could not follow a leader change.

**Cause.** Each connection attempt called `getaddrinfo` on the caller's thread.

**Fix.** Names are looked up on threads, those of all replicas at the first connection. An attempt uses the last known
addresses, and refreshes them for the next one.

**Cost.** After an address changes, one attempt still goes to the old one.

**Test.** `test_silent_name_server_delays_no_call` in clients/python/tests/test_connections.py.
