# An upgraded observer without a source withholds its last entries (open)

Found by an independent model tester of archives and observers. If version 0.2.0 wrote an observer's last batch, `tail` does not receive
the last entries until the observer has a source. `recover` obtains them.

**Cause.** `metadata.observer` has no proof that an observer wrote that batch.

**Not fixed.** Version 0.2.0 also sets `kObserverDamagedFlag` in a former replica's directory, so trusting the flag would
[serve uncommitted commands](bug-removed-leader-as-observer-commits-tail.md).

**Test.** `StreamScenario.KnownIssueUpgradedObserverWithoutASourceWithholdsItsLastEntries`.
