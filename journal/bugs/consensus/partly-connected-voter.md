# A partly connected voter prevented recovery

**Found by.** An independent model tester of the consensus core.

**Symptom.** Four undamaged, connected voters elected nobody for the 25 s of the test.

**Cause.** The fifth had a later log and so refused them all, but reached too few voters to win.

**Fix.** A voter reports when it reaches at most Q undamaged voters, and is then left out if the others suffice.

**Cost.** It counts as unreachable in the bound for several old disks.

**Tests.** `RecoveryRuleScenario.PartlyConnectedVoterWithALaterLogIsLeftOut`.
