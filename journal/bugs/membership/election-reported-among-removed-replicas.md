# An outdated voter reported an election for ever

Found by simulator seed 3600930, beyond the fault bound: both remaining voters had lost their data. A removed voter that did not know its removal reached two
replicas that knew theirs. It counted three verified voters of five, and `status` said that an election was in progress.

**Cause.** A later log counted as a reason to wait only if its owner was isolated, and a removed replica sends no requests, so it never learns that.

**Fix.** A removed replica sets a header flag of its own, which only the wait reason reads. Reusing the flag for isolation would have taken it out of recovery sets.

**Cost.** None.

**Test.** `OperationsScenario.OutdatedVoterThatReachesOnlyRemovedReplicasReportsNoElection`.
