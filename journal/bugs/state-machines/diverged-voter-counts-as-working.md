# A diverged voter counted as working

Found by an independent model tester of the leader's fixes. One of three voters of an embedded state machine had diverged. `status` listed
three working voters, and the removal of the healthy follower was accepted. Every command then got `busy`.

**Cause.** Replies [need a majority of all voters](leader-answers-beside-diverged-voters.md), but both checks ignored divergence.

**Fix.** Such a voter is not listed as working. A voter that answers and has not diverged is removed only if a majority of the rest can
confirm results. A diverged learner is not promoted. A second tester found that the first fix missed that, and a voter with a backlog.
Applying that to every removal would keep the operator from removing two diverged voters of three.

**Cost.** To remove both a diverged voter and a slow one, the operator must stop the slow one first. A voter whose disk
is stalled for longer than the recovery timeout counts as silent.

**Tests.** `EmbeddedScenario.DivergedVoterDoesNotCountAsWorking`, `DivergedLearnerIsNotPromoted` and
`LaggingVoterIsRemovedBesideADivergedOneOnlyIfItIsSilent`.
