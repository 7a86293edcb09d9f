# A replica with conflicting committed entries fetched over them

Found by an independent model tester of the consensus core.

**Symptom.** After a bare majority with an old disk, the only replica with a lost deposit returned more than 1/16 of the
ring behind. It did not stop, and installed a snapshot once the logs wrapped.

**Cause.** The fetcher asked for an index, not for the successor of an entry. The sequencer rejected the first fetched
entry like any mismatch, and the fetcher tried the next source forever.

**Fix.** The fetcher continues from its committed entry's id, and stops the node when current nodes do not continue it
in three passes. After a wrap there is no entry to compare, so the nodes compare where their terms start.

A first table of terms and indexes was only in memory. It missed the conflict once every source had restarted from a later
snapshot, and whenever the rollback made the cluster use the same term again. Now each start has its entry's checksum, and is
stored and transferred with the snapshot. One leader's entries never fork, so an equal start and an index before the next one
prove an entry. The table is in the unused part of the snapshot's header slot: 0.2.0 refuses a larger state, and a separate file
could disagree with the snapshot after a crash or a downgrade. The check also precedes a download, which a `not_retained` from
a node that was not current used to start.

**What no node can detect.**

- A node returns with a tail that it does not know to be committed. Either its leader crashed before a majority had it, or a
  majority acknowledged it and was rolled back. All disks and messages are equal, and stopping would follow ordinary failovers.
- The sources have no term start for the node's index: their snapshots come from 0.2.0, or it was a short term more than 45
  terms ago. A fork there and an ordinary long absence then give the same answers, and the second must repair itself.

**Cost.** A replica also stops if the only current node that answers sends the same corrupt entry header three times. It
can be started again. Applying an entry has one more comparison, a snapshot one more 4 KiB write, and a notice up to 2,880 more bytes.

**Tests.** `TermStartsTest`, `StreamScenario.ReplicaWithLostEntriesStopsInsteadOfFetching`,
`ReplicaWithLostEntriesStopsAfterTheOthersWrappedAndRestarted`, `NodeWithLostEntriesStopsIfBothHistoriesHaveItsTerm` and
`ReplicaWithLostEntriesStopsInsteadOfInstallingASnapshot`.
