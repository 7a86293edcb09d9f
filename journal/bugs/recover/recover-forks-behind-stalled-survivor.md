# `recover` copied a serving cluster through a node with a stalled disk

Found by an independent model tester of the operator's tools. The only reachable replica had a stalled disk, and the leader changed. `recover` succeeded with 1,000 of 2,000 acknowledged deposits. A stalled observer had the same effect.

**Cause.** A replica knows no leader until it has saved the new term, and an observer with a full ring is not current. `recover` took both as proof that there is no leader.

**Fix.** It refuses while a replica reports a stalled disk, or if the observer that is ahead of all other nodes has not written its entries after 10 election timeouts. The message names `backup` and `restore` as the alternative, because stopping the node would lose its unwritten entries.

**Cost.** `recover` also refuses after a real loss while a survivor's disk is stalled.

**Tests.** `OperatorCommandTest.RecoverRefusesAStalledReplicaThatBackupCanCopy` and `RecoverRefusesAStalledObserverThatBackupCanCopy`.

**Since 0.4.0.** [A probe and a seal](../../sealing-survivors.md) replace this check and its tests. A stalled or lagging survivor hides no majority, and causes no refusal.
