# A restart ended a dispute

Found by an independent model tester of the dispute's first fix. A `disputed` leader was restarted, won an election, and gave
650 to 1,400 wrong answers. A wrong follower that won an election could do the same.

**Cause.** Only the disputed leader's memory held the dispute, and every other leader answered until its first check.

**Fix.** Each new leader holds its replies until a majority has reported its checksum, at or after the start of its term.
Storing the dispute would not have covered the follower.

**Cost.** The reports overlap with the first command's commit. A first retry waits one round trip, and all replies wait for
a follower that the majority needs to apply its backlog.

**Test.** `DivergenceScenario.NoReplicaAnswersAfterARestartDuringADispute`.
