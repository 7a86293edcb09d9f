# A diverged survivor made `status` report an election for good

Found by an independent model tester of the operator's tools, after three of five voters were lost.

**Cause.** As with a [stalled disk](lost-majority-reported-as-election.md), a diverged replica does not campaign, so no
peer fails to answer it. The advice preferred its reason to that of a healthy survivor.

**Fix.** Among replicas with the same commits, the advice prefers one that has not diverged. If a diverged one still
decides, and fewer than a majority of the voters answer the command, it reports the lost majority. Counting silent peers
in the replica was rejected: diverged replicas send each other nothing, so a running majority of them would count as lost.

**Limit.** That replica's own `wait_reason` stays `election`.

**Test.** `RecoveryAdviceTest.DivergedSurvivorDoesNotHideALostMajority`.
