# A changed leader answered alone beside a diverged and a paused voter

An independent model tester of upgrades saw it in the code, and the simulator reproduced it: with three voters, the leader
acknowledged a result that the paused voter then contradicted.

**Cause.** A diverged voter counts for commits, so the leader did not wait for the results of a silent voter, even if it
knew that voter to have another build.

**Fix.** A voter that has reported another build in this term is always waited for.

**Cost.** In that state the leader holds its replies until the voter returns, even if its results are right.

**What remains.** An [embedded state machine always waits](embedded-leader-answers-alone.md). With a built-in one, a
leader that has not heard the stopped voter in its term still answers alone. It does not know that
voter's build, and waiting would stop a cluster with one diverged voter at every failure of its leader.

**Tests.** `DivergenceScenario.ChangedLeaderDoesNotAnswerAloneBesideADivergedAndAPausedVoter`.
`ChangedLeaderThatNeverHeardTheStoppedVoterGivesNoWrongAnswer` is the expected failure.
