# A committed position was reported as beyond the log

Found by three independent model testers.

**Symptom.** After a power loss, or on a delayed follower, `tail`, `archive` and subscriptions told the user to
reconcile commands that were not lost.

**Cause.** 600 ms of heartbeats with a low staleness decided it. A node had that for its first 300 ms, under a leader
without a commit in its term, and at any delay.

**Fix.** A leader requests a read round every 25 ms, and marks its heartbeats as confirmed. Only such a heartbeat
decides, and only for a time before its connection was dialed, so no delay or pause matters. A consumer that is pinned
to another node asks the replicas for heartbeats.

**Cost.** 40 read rounds a second. Without a leader of version 0.3 in reach, a wrong position gives
`ClusterUnavailable`.

**Tests.** `StreamScenario.DelayedFollowerDoesNotMakeACommittedPositionBeyondTheLog`,
`LeaderProvesThatAPositionIsBeyondTheLog`, `test_node_without_a_confirmed_quorum_does_not_decide_the_end_of_the_log`.
