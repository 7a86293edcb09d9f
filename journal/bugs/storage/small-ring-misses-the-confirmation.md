# A node with a full log and a small ring stalled for good (partly open)

**Found by.** The model that built [snapshot confirmation](../../snapshot-confirmation.md), in the simulator.

**Symptom.** An observer whose ring was 1/32 of the voters' stopped applying entries once its log was full, until it got a larger ring or was rebuilt. A voter whose ring was shrunk while it was stopped did too.

**Cause.** Only its snapshot frees the log, and the record that confirms the snapshot fitted in neither the log nor the ring. The fetched entries waited for space, so the fetcher never
reached the point at which it downloads a snapshot.

**Fix.** When the log and the ring are full, every entry is applied and the snapshot is unconfirmed, the sequencer discards fetched entries. The fetcher then asks for a later snapshot, once per election timeout.
Letting the leader respect an observer's ring was rejected, without an implementation: an observer would then cause `ring_full`.

**Cost.** One download. Until a source has a later snapshot, the node fetches a few frames again in each election timeout. The condition is evaluated only when fetched entries must wait.

**Still open.** The node is behind until another saves a snapshot: after 437 more commands in the scenario, whose log holds about 1,200. `admin snapshot` ends that for an observer. A voter fetches only once it is 1/16 of the leader's ring behind.

**Tests.** `SmallRingScenario.ObserverWithAFullLogInstallsTheNextSnapshotOfAnotherNode` and `VoterWithAFullLogInstallsALaterSnapshotOfAnotherNode`. `KnownIssueObserverWithAFullLogNeedsTheRecordInItsRing` is the expected failure.
