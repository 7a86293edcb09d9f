# `admin promote` counted a drained voter

Found by an independent model tester of the recovery tools.

**Cause.** The leader considered the leases only if the learner itself was drained.

**Fix.** Whenever a voter or the learner is drained, the working, undrained voters must be a majority of the new
membership.

**Test.** `OperationsScenario.PromotionDoesNotCountADrainedVoter`.
