# An upgraded observer without a source withholds its last entries (partly open)

Found by an independent model tester of archives and observers. If version 0.2.0 wrote an observer's last batch, `tail` does not receive
the last entries until the observer has a source. `recover` obtains them.

**Cause.** `metadata.observer` has no proof that an observer wrote that batch.

**Fix.** If the last run wrote that batch, its metadata record is the [proof](../../../docs/internals/storage.md#commit-index).

**Still open** if the last run of the earlier version wrote no batch. That version also sets `kObserverDamagedFlag` in a former replica's
directory, so trusting the flag alone would [serve uncommitted commands](removed-leader-as-observer-commits-tail.md). The two
metadata records can be the same in both directories, so only a source can decide.

**Failed attempt.** Any last batch counted as an observer's if the last run was an observer's. The expected failure then passed, but
`RemovedLeaderThatRestartsAsAnObserverDoesNotCommitItsTail` and `StartAsAnObserverDoesNotProveTheEntriesOfAReplica` each applied an entry that no majority had stored.

**If the withheld entries exceeded the ring,** the observer did not start at all. It now replays those that fit, and starts damaged. So it
changes no file until a source follows a leader, and then fetches the rest. That run writes no `metadata.ring`, which would prove the
omitted entries to be committed. A directory that last ran as a replica is still refused.

**Tests.** In `StreamScenario`: `UpgradedObserverWithoutASourceServesTheEntriesOfItsLastRun`,
`KnownIssueUpgradedObserverWithoutASourceWithholdsItsLastEntries`. In `RingSizeScenario`:
`UpgradedObserverFetchesUnprovenEntriesThatExceedItsRing`, `ObserversRepairWithoutABatchDoesNotProveTheOmittedEntries`.
