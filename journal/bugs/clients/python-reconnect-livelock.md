# After one timeout, a Python client with short timeouts never reconnected

Found by an independent model tester of the client libraries.

**Symptom.** With a round trip of 30 ms and `timeout_s=0.1`, calls kept failing after one delayed request, although the
leader was healthy.

**Cause.** A call's deadline counted as a failure of the replica. It closed the connection, and then cut every handshake
short.

**Fix.** Only the silence timeout fails a replica. After a deadline the connection stays, and late replies are
discarded. A handshake that might outlast the call runs on a thread, and the next call takes its result.

**Cost.** One short-lived thread for each such handshake.

**Test.** `test_calls_that_are_shorter_than_a_handshake_connect` and
`test_timeout_keeps_the_connection_and_discards_the_late_reply` in clients/python/tests/test_connections.py.
