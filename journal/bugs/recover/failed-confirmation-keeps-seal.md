# A failure between two confirmations left the seal

Found by an independent model tester of the recovery tools. One survivor paused during the last step. `recover` deleted the new cluster, and left the old one sealed without a true warning.

**Cause.** The cancellation knew only the provisional generation.

**Fix.** The first replica decides between concurrent commands, so a later one that is silent causes only a warning; it has saved a seal. After any other failure, the confirmed
generation is cancelled too, unless it has replaced the seal of an earlier command, which is then reported.

**Tests.** `DisasterScenario.RecoverySucceedsIfALaterSurvivorStopsBeforeTheConfirmation`.
