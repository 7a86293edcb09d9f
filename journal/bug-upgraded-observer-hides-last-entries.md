# An upgraded observer without a source withholds its last entries (partly open)

Found by an independent model tester of archives and observers. If version 0.2.0 wrote an observer's last batch, `tail` does not receive
the last entries until the observer has a source. `recover` obtains them.

**Cause.** `metadata.observer` has no proof that an observer wrote that batch.

**Fix.** If the last run wrote that batch, its metadata record is the [proof](../docs/storage.md#commit-index).

**Still open** if the last run of the earlier version wrote no batch. That version also sets `kObserverDamagedFlag` in a former replica's
directory, so trusting the flag alone would [serve uncommitted commands](bug-removed-leader-as-observer-commits-tail.md). If the withheld
entries exceed the ring, the observer needs a larger one to start.

**Tests.** In `StreamScenario`: `UpgradedObserverWithoutASourceServesTheEntriesOfItsLastRun`,
`KnownIssueUpgradedObserverWithoutASourceWithholdsItsLastEntries`.
