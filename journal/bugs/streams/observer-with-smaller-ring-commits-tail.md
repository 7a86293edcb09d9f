# A removed leader that restarted as an observer with a smaller ring served uncommitted commands

Found by an independent model tester of [an earlier fix](removed-leader-as-observer-commits-tail.md). A leader with over 5,000
uncommitted entries was removed, and restarted as an observer with `ring_size_mib` 2 instead of 64. `tail` returned cancelled commands.

**Cause.** An observer's recovery committed the entries that did not fit in its ring, whichever role had written them.

**A first fix** refused the start if the last process was known to have been a replica. A start as an observer with the large ring erased
that evidence, and a replica of 0.2.0 that had not voted left none. On real processes, `tail` still returned 1,004 cancelled commands.

**Fix.** The observer's exemption is deleted. In either role, an entry that does not fit is committed only with a
[proof](../../../docs/internals/storage.md#commit-index). Otherwise the start fails with "restore the previous ring size". Two new proofs keep the
observers of earlier versions starting:

- A later entry's `commit_distance` covers the entry. Recovery already read that far ahead, but the ring's owner did not learn of it.
- The metadata record has `kObserverDamagedFlag` and the write generation of the last batch. A repair first sets the flag in a copy of
  the previous process's record, so a record that may be such a copy does not count.

With the executables of 0.2.0 and 0.1.2, observers with a ring of 2 MiB stored a larger burst. This version opened their directories
and served the same commands as the leader. It refused the directories of their former replicas.

**Cost.** Without a proof, a node needs the leader's ring size or an empty directory. That includes an observer of an
[earlier version](upgraded-observer-hides-last-entries.md) whose log ends inside such a burst, and whose last run wrote no batch.

**Tests.** In `RingSizeScenario`: `ObserverWithAShrunkRingRefusesTheUncommittedEntriesOfAReplica`,
`StartAsAnObserverDoesNotProveTheEntriesOfAReplica`, `ObserverRefusesTheUncommittedEntriesOfAnEarlierVersionThatDidNotVote`,
`InterruptedRepairByAnObserverDoesNotProveTheEntriesOfAReplica`, `LaterEntryProvesABurstWithoutARingRecord`.
