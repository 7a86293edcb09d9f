# Two voters that moved together lost commands when they returned

**Found by.** An independent model tester of membership changes.

**Symptom.** With a third voter that had been down, they formed a verified majority that lacked a deposit.

**Cause.** Each record had committed on Q other replicas, but one of those was the other new host.

**Fix.** Rule 4 of [recovery-rules.md](../../recovery-rules.md).

**Cost.** A move that leaves fewer than Q unmoved voters running needs `--previous-hosts-erased`.

**Tests.** `RecoveryRuleScenario.TwoMovedReplicasNeedThreeOthers`, `Mutation.count_moved_replica`.
