# A removed leader that restarted as an observer with a smaller ring served uncommitted commands

Found by an independent model tester of [an earlier fix](bug-removed-leader-as-observer-commits-tail.md). A leader with over 5,000
uncommitted entries was removed, and restarted as an observer with `ring_size_mib` 2 instead of 64. `tail` returned cancelled commands.

**Cause.** An observer's recovery committed the entries that did not fit in its ring, whichever role had written them.

**Fix.** The start fails with "restore the previous ring size" if the last process is known to have been a replica: the metadata record
lacks `kObserverDamagedFlag`, and has a vote or a current ring record. An observer never votes, and sets the flag in each version that
writes a ring record.

**Still open**, from the code and without a test. The directory does not show the replica after a first start as an observer with the
large ring and without a source, or if a version before 0.3 wrote it and did not vote in its last term.

**Cost.** Such an observer needs its previous ring size or an empty directory.

**Test.** `RingSizeScenario.ObserverWithAShrunkRingRefusesTheUncommittedEntriesOfAReplica`.
