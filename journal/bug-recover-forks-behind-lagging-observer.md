# `recover` copied a serving cluster through a node that was catching up

Found by an independent model tester of the operator's tools. The operator's host reached only a lagging observer. `recover` succeeded with 1,503 of 31,500 acknowledged deposits, while the old cluster still committed. An emptied replica had the same effect with `--from`.

**Cause.** The [check for a leader](bug-recover-forks-serving-cluster.md) relied on staleness, and a lagging node is not current.

**Fix.** `recover` refuses if an observer is ahead of all other answering nodes and still receives entries, or if a replica without entries names a leader.

**Cost.** If an observer is ahead, each of the two checks takes 10 more election timeouts.

**Open.** An observer's status does not name its source, so the check ignores one that is behind another survivor: `OperatorCommandTest.KnownIssueRecoverMissesTheSourceOfAnObserverBehindAnotherSurvivor`. Its last index also stays constant during a snapshot download, but `recover` failed in one attempt to show that.

**Tests.** `OperatorCommandTest.RecoverRefusesWhileAnObserverCatchesUp` and `RecoverRefusesWhileAnEmptyReplicaFollowsALeader`.
