# `status` advised the restart of a diverged voter with deleted files

**Found by.** A model's review of the warning about an awaited voter.

**Symptom.** A diverged voter had deleted files, and another voter was stopped. `status` said both "restart no such voter" and
"restart the diverged ones".

**Cause.** The warning about the awaited voter ignored deleted files.

**Fix.** It advises no restart if a diverged replica has deleted files. There is no cost.

**Test.** `EmbeddedUpgradeTest.StatusAdvisesNoRestartOfADivergedVoterWithDeletedFiles`.
