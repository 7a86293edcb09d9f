# One old disk lost commands after a removal that never committed

**Found by.** An independent model tester of the consensus core.

**Symptom.** A leader appended a removal from three voters to two, and was cut off. It was later elected by a replica
with an old disk, and a balance of 1000 became 100.

**Cause.** Two voters needed no operator, and that test used the latest membership, although the previous one had gone
on committing.

**Fix.** Rule 1 of [recovery-rules.md](../../recovery-rules.md) deletes the exemption. Testing the committed membership as
well still failed 288 of 100,000 seeds of the model.

**Cost.** One or two voters need `allow-bare-majority` after each reboot, until `fix-membership`.

**Tests.** `RecoveryRuleScenario.UncommittedRemovalAllowsNoBareMajority`, `Mutation.exempt_small_membership`.
