# A replica with conflicting committed entries fetched over them

Found by an independent model tester of the consensus core.

**Symptom.** After a bare majority with an old disk, the only replica with a lost deposit returned more than 1/16 of the
ring behind. It did not stop, and installed a snapshot once the logs wrapped.

**Cause.** The fetcher asked for an index, not for the successor of an entry. The sequencer rejected the first fetched
entry like any mismatch, and the fetcher tried the next source forever.

**Fix.** The fetcher continues from its committed entry's id, and stops the node when current nodes do not continue it
in three passes. After a wrap there is no entry to compare, so each node remembers where its last 256 committed terms
start, and sends a lower bound of that entry's term. That table is in memory: a conflict still goes unnoticed if every
source has restarted from a later snapshot, or if both histories have the same term at that index. Closing that needs a
history of checksums in the snapshot format.

**Cost.** A replica also stops if the only current node that answers sends the same corrupt entry header three times. It
can be started again.

**Tests.** `StreamScenario.ReplicaWithLostEntriesStopsInsteadOfFetching` and
`ReplicaWithLostEntriesStopsInsteadOfInstallingASnapshot`.
