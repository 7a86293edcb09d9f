# A voter that kept restarting prevented the recovery of four others

**Found by.** An independent model tester of the fixes for 0.3.0.

**Symptom.** With the fifth voter killed 1.5 s after each start, there was no leader in 30 s.

**Cause.** The new wait for later logs had to end for every member of the set, and each restart began it again.

**Fix.** Every member must still respond, but only a sufficient subset must have waited.

**Cost.** None.

**Tests.** `RecoveryQuorumTest.VoterThatKeepsRestartingDelaysItOnlyIfItIsNeeded`,
`RecoveryRuleScenario.RestartingVoterDoesNotBlockFourOthers`.
