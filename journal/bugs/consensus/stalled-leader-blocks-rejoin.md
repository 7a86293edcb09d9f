# A leader's stalled disk kept rebooted voters from rejoining

**Found by.** An independent model tester of the fixes for 0.3.0.

**Symptom.** Four voters had working disks, two of them after a reboot, and nothing committed.

**Cause.** The leader always belonged to its own recovery set, so the round waited for its disk.

**Fix.** A leader with a stalled disk leaves itself out if the others are sufficient.

**Cost.** None.

**Tests.** `RecoveryQuorumTest.RoundCommitsWithoutTheStalledDiskOfItsLeader`,
`RecoveryRuleScenario.LeaderWithAStalledDiskDoesNotBlockTheRejoinOfTwoVoters`.
