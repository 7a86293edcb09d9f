# `recover` counted the voters of an outdated membership

Found by an independent model tester of the operator's tools, by reading. Two restarted survivors of four voters and a removed replica counted as three of five, so `recover` refused although the cluster could not continue.

**Cause.** It took the membership of the node with the highest commit index. A restart lowers that index, and a removed replica may never receive its removal.

**Fix.** Among the logs that reach the highest commit index, it takes the latest membership. If that change is one that a leader has cancelled, the [check for a leader](recover-forks-serving-cluster.md) still refuses. No cost.

**Test.** `OperatorCommandTest.RecoverUsesTheMembershipAfterARemoval`.
