# A removed voter and one old disk replaced the cluster

**Found by.** Two independent model testers, of membership changes and of durability.

**Symptom.** Two voters became one and then three. The removed replica and an old disk of the other formed a second
cluster, which clients followed.

**Cause.** The exemption for two voters assumed that both store every later change. A removed voter never receives its
removal.

**Fix.** Rule 1 of [recovery-rules.md](../../recovery-rules.md).

**Cost.** One or two voters need `allow-bare-majority` after each reboot, until `fix-membership`.

**Tests.** `RecoveryRuleScenario.RemovedVoterAndAnOldDiskElectNobody`.
