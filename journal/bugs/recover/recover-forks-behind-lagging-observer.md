# `recover` copied a serving cluster through a node that was catching up

Found by an independent model tester of the operator's tools. The operator's host reached only a lagging observer. `recover` succeeded with 1,503 of 31,500 acknowledged deposits, while the old cluster still committed. An emptied replica had the same effect with `--from`.

**Cause.** The [check for a leader](recover-forks-serving-cluster.md) relied on staleness, and a lagging node is not current.

**Fix.** `recover` refuses if an observer is ahead of all other answering nodes and still receives entries, or if a replica without entries names a leader.

**Cost.** If an observer is ahead, each of the two checks takes 10 more election timeouts.

**Tests.** `OperatorCommandTest.RecoverRefusesWhileAnObserverCatchesUp` and `RecoverRefusesWhileAnEmptyReplicaFollowsALeader`.

**Since 0.4.0.** [A probe and a seal](../../sealing-survivors.md) replace this check and its tests. A stalled or lagging survivor hides no majority, and causes no refusal.
