# The Python client never learned of new members

Found by an independent model tester of the client libraries.

**Symptom.** After two of three replicas were replaced and the third, the leader, was killed, a running client got
`not_leader` for good.

**Cause.** It fetched the membership only when a redirect named an unknown leader.

**Fix.** Each connection carries leader notices, and every notice adds its members. Between calls the notices wait in
the socket, so an idle client, or one that only queries, needs no thread. The keep-alive thread shares the table, and
follows the leader while the application is idle.

**Cost.** One round trip for each new connection. Removed replicas stay in the table, so each can cost a failover one
connection attempt.

**Test.** `test_member_that_the_leader_announced_is_tried_after_the_leader_fails` in
clients/python/tests/test_connections.py.
