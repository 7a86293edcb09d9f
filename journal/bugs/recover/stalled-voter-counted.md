# `recover` counted a voter with a stalled disk

Found by an independent model tester of the recovery tools. With one of three voters lost and one stalled, it claimed that the cluster could continue.

**Cause.** Every answering voter that was not damaged counted.

**Fix.** A stalled one does not. If its disk recovers, the seal stops it.

**Tests.** `DisasterScenario.VoterWithAStalledDiskIsNoPartOfAMajority`.
