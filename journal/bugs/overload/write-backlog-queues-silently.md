# Requests waited without a limit while the leader made no progress

**Found** by independent model testers of consensus, in three forms. Commands waited 9 to 14 s while a needed follower wrote its backlog. Queries got no reply while needed voters
rejoined after a reboot. Registrations and closes got none while a majority's disks stalled. A review of the history also found that the refusal during a catch-up had moved from one election timeout to 500 ms,
and that held replies had their limit only while the leader refused commands.

**Cause.** Refusals and the limit of 5 s depended on a list of causes, and the limit covered only commands.

**Fix.** [One rule about progress](../../progress-deadline.md), and one deadline for all requests of clients. A leader whose own unwritten entries span two disk stall timeouts now transfers leadership too; one was seen 13 s behind.

**Tests.** `ProgressScenario`: `WriteBacklogOfANeededVoterCausesBusy`, `LeaderWithAWriteBacklogTransfers`, `NewCatchUpCausesBusyAfterOneElectionTimeout`, `UndeliveredEntriesCauseBusy`,
`RegistrationAndCloseEndAfterFiveSeconds`, `QueryThatNeedsARebootedVoterIsRefused`. `ShortStallsAndSteadilySlowWritesCauseNoRefusalUnderLoad` guards the other side.
