# A changed leader answered alone beside a diverged and a paused voter

An independent model tester of upgrades saw it in the code, and the simulator reproduced it: with three voters, the leader
acknowledged a result that the paused voter then contradicted.

**Cause.** A diverged voter counts for commits, so the leader did not wait for the results of a silent voter, even if it
knew that voter to have another build.

**Fix.** A voter that has reported another build in this term is always waited for.

**Cost.** In that state the leader holds its replies until the voter returns, even if its results are right.

**A voter that the leader has not heard.** The first fix still let a leader answer alone if the stopped voter had not responded in its term, and a test asserted that wrong
answer. An unknown build now counts as another build. So three voters of which one has diverged refuse commands from the failure of their leader until one of the two is back.
Storing each voter's last build id would keep that case available, but the id may be outdated, and the case is two faults of three.
Two tests had required an answer there. They now require the election, the commit, a typed reply, and the right total once a second voter is back.
[Held replies now have a time limit](../overload/held-replies-wait-without-limit.md).

**Tests.** `DivergenceScenario.ChangedLeaderDoesNotAnswerAloneBesideADivergedAndAPausedVoter` and `ChangedLeaderThatNeverHeardTheStoppedVoterGivesNoWrongAnswer`.
