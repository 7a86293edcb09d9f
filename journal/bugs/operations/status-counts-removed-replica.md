# `status` warned of the version and settings of a removed replica

Found by an independent model tester. A removed replica of 0.4.0 that still ran caused "Finish the upgrade" and a
warning about capacities, although it holds nothing back.

**Cause.** The checks took every node that answered.

**Fix.** While there is a leader, they omit the replicas that its membership has removed. Without one, a removed replica
may hold the only copy, so it still counts.

**Test.** `StatusHealthTest.RemovedReplicaThatStillRunsCausesNoWarning`.
