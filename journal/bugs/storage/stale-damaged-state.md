# A candidate left out a voter that had once been damaged

**Found by.** An independent model tester of membership changes.

**Symptom.** With two old disks of five and the only current voter briefly paused, the others elected a leader in 0.2 s
and lost a deposit.

**Cause.** Followers do not hear each other, so a voter's `damaged` header from the previous election still excluded it.

**Fix.** Rule 5 of [recovery-rules.md](../../recovery-rules.md). During the wait the voter answers with its current state.

**Cost.** Recovery from a reboot of most voters takes 2.2 s instead of 0.2 s.

**Tests.** `RecoveryRuleScenario.VoterThatWasOnceDamagedIsWaitedFor`.
