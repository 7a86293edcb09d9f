# A returning replica sealed an unsealed cluster

Found by an independent model tester of the operator's tools. The majority started after `admin unseal`. When the one replica that had seen that command
stopped, a survivor that had missed it sealed the cluster.

**Cause.** The end of a seal spread only to replicas that had the seal.

**Fix.** A voter tells each member of it once, and a replica that has never had a generation adopts it.

**Limit.** Generations have no order, so a replica that remembers the end of an earlier seal keeps that one.

**Tests.** `DisasterScenario.EndOfASealOutlivesTheReplicaThatHadIt`.
