# The damaged replacement of a corrupt snapshot was not saved again

Found by an independent model tester of the check before a snapshot's publication, which caused it. An idle replica's newest snapshot
was corrupt, and its replacement was truncated during the save. The sole replica's next start was damaged.

**Cause.** The corruption counted as repaired although nothing was published, so the retry found nothing to save.

**Fix.** Only a publication counts as a repair. It has no cost.

**Test.** `StreamScenario.ZeroedReplacementOfACorruptSnapshotIsSavedAgain`.
