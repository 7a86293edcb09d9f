# A planned transfer answered committed commands with `outcome_unknown`

Found by an independent model tester of upgrades, in 17 of 20 transfers among five voters with mixed builds.

**Cause.** The transfer waited for the target's results, but held replies need those of a majority.

**Fix.** It waits until no reply awaits results.

**Cost.** Such a transfer takes as long as the majority's round trip, and is abandoned if no majority reports.

**Test.** `MixedBuildScenario.TransferWaitsForHeldReplies`.
