# A move that a bare majority recorded did not fence the previous host

**Found by.** Two independent model testers, of membership changes and of durability.

**Symptom.** After a correct `allow-bare-majority`, the replica's return to its first host lost a deposit, or gave two
serving leaders.

**Cause.** The record committed on Q replicas including the moved one, so the previous host and the absent voters were a
majority without it.

**Fix.** Rule 4 of [recovery-rules.md](../../recovery-rules.md).

**Cost.** A move that leaves fewer than Q unmoved voters running needs `--previous-hosts-erased`.

**Tests.** `HostMoveTest.BareMajorityWithAMovedReplicaNeedsItsOwnOption`,
`RecoveryRuleScenario.MovedReplicaCompletesNoBareMajority`, `HostIdentityTest`.
