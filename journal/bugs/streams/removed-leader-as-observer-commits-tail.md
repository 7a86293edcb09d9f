# A removed leader that restarted as an observer served uncommitted commands

Found by an independent model tester of [an earlier fix](restarted-observer-hides-last-entries.md). A leader that was no founding member
removed itself, saved a snapshot, and was partitioned with 5 uncommitted deposits. It restarted as an observer with the same id and
directory. `tail` returned those deposits, and `archive` stored them.

**Cause.** An observer took its whole log as committed unless a stored membership had its id. After that snapshot, none had.

**Fix.** It needs proof that an observer wrote the last entry. Each start as an observer saves its write generation in `metadata.observer`,
and the next start compares it with that of the last batch. The record also has the id of the last entry if that was proven, so the proof
survives a run that writes no batch. Without proof, the commit index comes from the entries' `commit_distance`.

`kObserverDamagedFlag` is no proof: versions 0.1.2 and 0.2.0 also set it in a replica's directory. Refusing a directory without it would
refuse the observers of earlier versions.

**Cost.** One more file, written and synced at each start of an observer. If an earlier version wrote the last batch, the observer
[may still need](upgraded-observer-hides-last-entries.md) a source before it serves its last entries.

**Tests.** `StreamScenario.RemovedLeaderThatRestartsAsAnObserverDoesNotCommitItsTail`, with a rebuilt founding member, and
`StreamScenario.ObserverThatRestartsAloneServesAllItsEntries`. Each starts the observer three times.
