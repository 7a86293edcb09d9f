# A changed leader answered while all other voters had diverged

**Found by.** The author of the [previous fix](embedded-leader-answers-alone.md), which left it open.

**Symptom.** Two voters of three had diverged. The leader's embedded state machine had a change that no logged command had shown. It
acknowledged and recorded a wrong result, which the repaired voters could not overrule. Two voters of five could do the same.

**Cause.** Replies and records needed a majority only of the voters that had not diverged.

**Fix.** With an embedded state machine, both need a majority of all voters, and a diverged voter confirms nothing. Without that majority the
leader refuses commands and queries with `busy` (`log_full`), and `status` says why. The operator restarts a diverged voter with the previous
executable, rebuilds it, or removes the diverged voters, which declares the leader right.

**Cost.** A correct leader refuses too, because it cannot be told from a changed one. After all replicas have diverged, a majority must be
repaired, where one sufficed. Nothing changes while no voter has diverged, or for a built-in state machine.

**Tests.** `EmbeddedScenario.ChangedMinorityNeitherAnswersNorRecordsIfAllOtherVotersHaveDiverged`,
`LeaderRefusesRequestsUntilOneOfTwoDivergedVotersIsRepaired` and `RemovalOfTheDivergedVotersLetsTheLeaderAnswerAlone`;
`EmbeddedUpgradeTest.StatusReportsThatTheLeaderNeedsADivergedVoter`. They replace a scenario that required the leader to answer alone, and
`ChangeWithoutANewVersionDoesNotRewriteHistory` now expects the refusal.
