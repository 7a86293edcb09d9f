# `status` advised erasing the last copies

Found by an independent model tester of the recovery tools. The new site failed after a switch, and `status` said to erase the removed replicas.

**Cause.** That advice belonged to the wait reason `removed`, which is shown only when no leader serves.

**Fix.** If only removed replicas answer, `status` names the silent voters. No advice without a leader deletes data: that for `moved_replica` now moves it aside.

**Tests.** `RecoveryAdviceTest.RemovedReplicasWithoutAVoterAreKept`.
