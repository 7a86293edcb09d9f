# Two old disks from before a promotion elected a leader without the new voter

**Found by.** An independent model tester of membership changes.

**Symptom.** All five voters were reachable, and the one that held the last deposit was never asked.

**Cause.** A recovery set is drawn from the candidate's own membership, which old disks can take back.

**Fix.** Rule 5 of [recovery-rules.md](../../recovery-rules.md). The new voter's pre-votes block every set that hears them. A
follower records them even while it ignores their sender for a leader, because that leader may be the outdated one.

**Cost.** Recovery from a reboot of most voters takes 2.2 s instead of 0.2 s.

**Tests.** `RecoveryRuleScenario.OldDisksFromBeforeTheGrowthWaitForTheNewVoters`,
`RejoinTest.FollowerReportsALaterLogFromOutsideItsMembership`, `Mutation.skip_wait_for_later_logs`.
