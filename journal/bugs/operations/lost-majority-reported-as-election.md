# A survivor with a stalled disk reported an election for good

Found by an independent model tester of the recovery tools.

**Cause.** It sends no request, so no peer ever failed to answer, and the advice preferred its reason to that of a
healthy survivor.

**Fix.** While its disk is stalled, a replica's wait reason counts only the peers that it has heard within
`recovery_timeout_ms`. Among replicas with the same commits, the advice prefers one that can campaign.

**Test.** `OperationsScenario.SurvivorWithAStalledDiskReportsTheLostMajority`.
