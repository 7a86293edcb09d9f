# A state record made every node diverge after a rollback

**Found by** an independent model tester of the state checks, on real processes. Version 0.4.0 was not affected.

**Symptom.** A defective executable changed the state without changing a result, and ran on all three voters until a state check. After the rollback, each node recomputed the
correct state, and declared itself diverged. The cluster had no leader, and further restarts changed nothing.

**Cause.** A restart [compares its state with the records in its log](restart-forgets-a-refuted-snapshot.md). Those had the checksum of the defective executable. A second instance made the same comparison for the last checkpoint.

**Fix.** If a later executable has run on the node, no record for a checkpoint in the recovered log refutes its state. The start history tells that, so it also holds for
further restarts. The same outage followed a corrected new build, so the records are also ignored if the running executable did not save the snapshot. Later checks are unaffected.

**Cost.** Until its next upgrade, or after an upgrade until its first snapshot, such a node's restart forgets a divergence, and the next check finds it again. Commands run no new code.

**Not fixed.** A record does not name its executable. So, by reading, a node on which the defective executable never ran still diverges from the majority that ran it.
`restore_cluster` with the previous executable needs `allows_unconfirmed_state`, which its error names.

**Tests.** `RollbackScenario.StateRecordOfTheLaterExecutableIsIgnored` and `RefutedSnapshotScenario.StateRecordOfARolledBackExecutableRefutesNoSnapshot` fail without the fix.
So does `StateRecordOfAnEarlierExecutableRefutesNoSnapshot`. `RollbackScenario.StateCheckAfterARollbackStillFindsADivergence` and `RestartOfTheSameEmbeddedExecutableFindsTheDivergenceAgain` guard the other checks.
