# A listing from an observer needed a replica

Found by an independent model tester of the clients. `ledger list --replica OBSERVER --index 5` failed with "no replica
answers" while the replicas' subscriber slots were full.

**Cause.** The query for the commit index asked only replicas.

**Fix.** Without a majority it asks the observers too, and any node that has committed the requested index is enough. A
listing without `--index` still needs the replicas, since only they prove that it has every acknowledged command.

**Cost.** None.

**Test.** `AuditFaultTest.ListingOfAnExplicitIndexNeedsOnlyAnObserver`.
