# After a rollback of disks, a consumer can read another history

Found by independent model testers, and reduced to these two cases by the
[term starts](../storage/conflict-overwritten-by-fetch.md). Both need a majority of the disks rolled back, which is beyond the fault bound.
No change to the nodes or libraries can detect either.

**A consumer that stores only an index.** It has read up to index N, and stops.

- History A: all disks return to a copy from index K < N, and the cluster commits other entries up to N.
- History B: the cluster is stopped at K and started from the same disks. It commits those other entries, and the consumer reads them.

The disks, the consumer's stored N and all later messages are equal. B is an ordinary restart, after which the consumer must
continue, so it also continues in A. A random epoch for each start does not help, since only the consumer could remember the earlier one.
A consumer that remembers more does detect A: a running subscription, the archiver, and Python's `previous_checksum`.

**A cut-off observer.** It and a consumer reach only each other, and it has entries up to N.

- History A: the replicas were rolled back to K < N, and run elsewhere.
- History B: the replicas are down or lost.

Both see the same disk and no message. In B the observer may have the only copy, which `tail` and `backup` must be able to
read. So it also serves in A. What it serves was committed and acknowledged. Once either reaches a current node, the
observer [stops](observer-with-other-history.md), and the consumer gets a conflict.

**Tests.** The expected failures `KnownIssueStoredPositionOfARolledBackLogIsAccepted` and
`KnownIssueIsolatedObserverWithAnotherHistoryFeedsAConsumer` in `StreamScenario`.
