# A changed leader answered alone beside a voter that it had never heard

Left open by the [fix](bug-changed-leader-answers-alone.md) of what an independent model tester of upgrades found.

**Symptom.** Beside one diverged and one stopped voter, a restarted leader with a changed rule acknowledged a wrong result.

**Cause.** It waited for a stopped voter only if that had reported another build in this term.

**Fix.** The build ids of an embedded state machine are random, so every voter is known to have another one. Its leader always waits for a
majority of the voters that have not diverged.

**Cost.** Such a cluster answers nothing until the stopped voter returns or the diverged one is repaired. That was already so if the voter
stopped during the leader's term.

**What remains.** If all other voters have diverged, the leader answers alone. Take one history in which it has the original rule, and
one in which the same executable is a change that no logged command has shown. The log and the diverged voters are the same in both, and
no correct instance exists to ask. Its results are then recorded, and no replica can overrule them.

**Tests.** `EmbeddedScenario.ChangedLeaderWaitsForAStoppedVoterThatItNeverHeard` and `LeaderAnswersAloneIfAllOtherVotersHaveDiverged`.
