# An upgrade that took effect at a reboot of all hosts left no leader

**Found by.** An independent model tester of the fixes for 0.3.0.

**Symptom.** `status` reported that all three replicas had moved.

**Cause.** A directory of 0.2.0 has no host record, which must count as a move.

**Fix.** A set of all voters needs no unmoved majority; see [recovery-rules.md](../../recovery-rules.md).

**Cost.** If a voter is also down or damaged, the operator is still needed.

**Tests.** `RecoveryRuleScenario.AllVotersMoveTogetherAndAMinorityReturns`.
