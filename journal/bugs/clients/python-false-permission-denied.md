# Python reported permission_denied although a replica accepted it

Found by an independent model tester of the client libraries.

**Symptom.** Without a leader, and with one address that belonged to another cluster, some calls ended as
`permission_denied`.

**Cause.** A timeout reported any rejection since the last connection, even in the middle of a round.

**Fix.** It does so only if every replica has failed since the last connection.

**Cost.** With a silent replica and a short timeout, a rejected client first gets `not_leader`.

**Test.** `test_rejection_is_not_reported_while_another_replica_accepts` in clients/python/tests/test_connections.py.
