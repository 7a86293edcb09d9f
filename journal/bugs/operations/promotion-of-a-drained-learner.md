# A drained learner could be promoted into a cluster without a spare voter

Found by the first 200 simulator seeds with guarded operations, in 6 of them. With 3 voters, one of them drained, a drained learner became the fourth.
Both operators had been told that they could stop their replica, which would have left 2 of 4.

**Cause.** A drain checked the voters, and a removal checked the drains, but a promotion checked neither. A learner's drain always passes.

**Fix.** The leader refuses to promote a drained learner unless the other available voters are a majority of the larger membership, and any learner while a lease is in flight.

**Cost.** `replace` and `switch-site` wait for such a lease to end.

**Test.** `OperationsScenario.DrainedLearnerIsPromotedOnlyIfTheOthersRemainAMajority`, and the mutation `promote_drained_learner`.
