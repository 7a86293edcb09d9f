# A damaged or unverified voter delayed `not_leader`

**Found by.** An independent model tester's reading of the code.

**Symptom.** One follower of three was rejoining, and the other exited or fell silent. The leader accepted commands until it stepped down
after an election timeout, and they ended as `outcome_unknown`.

**Cause.** The early refusal counted every voter that answered. The step-down counts only those that can form a quorum.

**Fix.** Both use the same condition: a verified majority, or voters that can complete a rejoin round. Cost: none.

**Test.** `ReachabilityTest.VoterThatCannotCompleteAQuorumDoesNotDelayTheRefusal`.
