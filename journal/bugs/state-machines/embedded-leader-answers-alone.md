# A changed leader answered alone beside a voter that it had never heard

Left open by the [fix](changed-leader-answers-alone.md) of what an independent model tester of upgrades found.

**Symptom.** Beside one diverged and one stopped voter, a restarted leader with a changed rule acknowledged a wrong result.

**Cause.** It waited for a stopped voter only if that had reported another build in this term.

**Fix.** The build ids of an embedded state machine are random, so every voter is known to have another one. Its leader always waits for a
majority of the voters that have not diverged.

**Cost.** Such a cluster returns no result until the stopped voter returns or the diverged one is repaired. That was already so if the voter
stopped during the leader's term.

An independent model tester of embedded state machines found that this wait was silent: requests timed out, and `status` did not report the
outage. After one election timeout without the voter, the leader now refuses new commands and queries with `busy` (`log_full`), a reason that
older clients know, and `status` names the voter and the remedy. Requests that it admitted before then still wait, as does closing a session.

A [later fix](leader-answers-beside-diverged-voters.md) requires a majority of all voters.

**Tests.** `EmbeddedScenario.ChangedLeaderWaitsForAStoppedVoterThatItNeverHeard` and `LeaderRefusesRequestsWhileItWaitsForAStoppedVoter`;
`EmbeddedUpgradeTest.StatusNamesTheVoterThatTheLeaderWaitsFor`.
