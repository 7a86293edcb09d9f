# A subscription that reached only cut-off nodes never said so

Found by an independent model tester of the clients.

**Symptom.** With all replicas dead and an observer running, a subscription looked idle for 30 s.

**Cause.** Every heartbeat reset the unavailable timeout, also one that was then rejected as stale.

**Fix.** Only entries, or a heartbeat of a current node that has reached the position, reset it.

**Cost.** A subscriber gets `ClusterUnavailable` after 10 s without a leader.

**Tests.** `FailoverTest.CutOffNodesMakeTheClusterUnavailable`.
