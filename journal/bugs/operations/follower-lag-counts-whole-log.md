# After a failover, a stopped replica's lag was the whole log

Found by an independent model tester of a production deployment.

**Cause.** A new leader's match index is 0 until the replica answers.

**Fix.** The sample is omitted until then. `flatlog_follower_answering` reports that replica.

**Test.** `test_leader_reports_no_lag_of_a_replica_that_it_has_never_heard`.
