# A review of the checks that a library or the event server can reach

After [one abort](blocking-client-aborts-in-overload.md), a model read the `CHECK` and `load_struct` calls of the clients, streams, audit, archive reader, event server, and network and TLS code
for input that could trigger them. Sizes, indexes and terms from a socket or file are validated before those checks. The ledger's own invariants were not reviewed.

**One finding, by reading only.** `DeleteGroups` checks that the offset store accepts its deletions. A full store refused the deletion of an absent offset, which it took for growth. A peer's deletion
can make the offset absent between the listing and the commit, so the event server could abort. Deletions have their own budget, and no longer count as growth.

**Test.** `OffsetStoreTest.FullStoreAcceptsTheDeletionOfAnAbsentOffset`.
