# A founder's old volume served alone after the cluster had grown

**Found by.** An independent model tester of membership changes.

**Symptom.** A volume snapshot from the time of one voter elected itself, answered with an old balance and acknowledged
a deposit that was then lost.

**Cause.** The only guard read `cluster.toml`, which was rolled back with the data.

**Fix.** Rule 1 of [recovery-rules.md](../../recovery-rules.md). No decision depends on the file any more. A replica that
hears a later log from outside its membership also ignores a permission.

**Cost.** One or two voters need `allow-bare-majority` after each reboot, until `fix-membership`.

**Tests.** `SmallClusterTest.RebootNeedsTheOperatorUntilTheMembershipIsFixed`,
`RecoveryRuleScenario.PermissionDoesNotOverrideALaterLogOutsideTheVoters`.
