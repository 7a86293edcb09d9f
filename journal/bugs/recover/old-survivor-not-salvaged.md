# A damaged survivor of 0.2.0 was not salvaged

Found by an independent model tester of the backup tools. `recover` asked to restart only the survivors outside
`--lost-replicas`, and then kept 100 of 5,100 deposits without a warning.

**Cause.** A node of 0.2.0 does not report damage, and the check for that skipped the nodes in `--lost-replicas`, and
observers.

**Fix.** Without a majority, every node that answers and could add entries must report its state.

**Cost.** Those nodes must be restarted with this version, or stopped.

**Test.** `LogEndSetTest.ConsentDoesNotCoverARunningNodeOfEarlierRelease`.
