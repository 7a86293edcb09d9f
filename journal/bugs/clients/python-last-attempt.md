# Without a leader, Python reported unknown outcomes

Found by a model that checked the Python client against its promises.

**Symptom.** With no leader and `timeout_s=0.2`, 10 to 15% of the calls ended as `outcome_unknown` instead of
`not_leader`.

**Cause.** The client looked for the leader by sending the command itself to each replica. An attempt that was
unanswered at the deadline might have been appended.

**Fix.** Each connection begins with `watch_leader`, and requests go only to a replica whose latest notice says that it
is serving. A margin before the deadline was rejected, because no margin covers every round trip.

**Cost.** One round trip for each new connection.

**Test.** `test_timeout_without_a_leader_is_a_refusal` in clients/python/tests/test_connections.py.
