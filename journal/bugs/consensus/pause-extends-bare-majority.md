# A pause extended `allow-bare-majority`

**Found by.** An independent model tester of membership changes.

**Symptom.** A paused replica resumed 7 s after the permission should have expired, and was elected by an old disk.

**Cause.** The deadline used a clock that omits the replica's own pauses, and one replica's permission covered all its
peers.

**Fix.** Rule 3 of [recovery-rules.md](../../recovery-rules.md). The monotonic clock alone would not have sufficed: it stops
during a suspend, and a disk can be rolled back within the minute.

**Cost.** The command must be repeated for a replica that starts later.

**Tests.** `RecoveryQuorumTest.PauseDoesNotExtendAPermission`, `RecoveryRuleScenario.PermissionDoesNotCoverALaterBoot`,
`Mutation.share_permission`.
