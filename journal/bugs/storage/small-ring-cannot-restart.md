# A member with a small ring could not restart

Found by a model's review of the code. A member with a ring of 8 MiB fetched a burst of 20 MiB that had once been
uncommitted on the leader. At its next start it exited with "restore the previous ring size", although it never had another.

**Cause.** Recovery learned of commits only from each entry's `commit_distance`, which describes the leader's state.

**Fix.** A ring releases only applied entries, so the uncommitted entries of a log fit in the ring of the process that wrote
it. Each start stores that size in `metadata.ring`. Unless the ring has shrunk, recovery commits what does not fit. The
record has the write generation, so that it is void after a start of 0.2.0.

**Cost.** One small synced write per start. Without a valid record, as at the first start after 0.2.0, such a member still
needs a larger ring if no later entry shows that the burst is committed. Nothing else is safe: a log of 0.2.0 with a fetched, committed burst has the same
bytes as one with an uncommitted burst that a larger ring held, and committing the second would lose the cluster's entries.

**Tests.** `RingSizeScenario.MemberRestartsAfterFetchingABurst`, and `ShrunkRingDoesNotCommitEntries`.
