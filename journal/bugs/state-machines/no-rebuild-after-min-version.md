# A lost disk could not be rebuilt after `min_version` was raised

Found by an independent model tester of the ledger. After the documented removal of an old version, an empty replica exited
at the first settings entry, until the logs of all its peers had wrapped.

**Cause.** An empty node took a snapshot only if no peer retained index 1.

**Fix.** An empty node's fetch starts with a snapshot. A leader whose ring still has index 1 asks for no fetch, so an empty
follower with `min_version` above 1 refuses its entries, and fetches anyway.

**Cost.** Such a rebuild copies a snapshot although the log is short.

**Test.** `VersionScenario.ReplicaWithoutTheFirstVersionIsRebuilt`.
