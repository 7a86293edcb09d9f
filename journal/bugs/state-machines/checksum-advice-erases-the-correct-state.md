# `admin checksum` advised rebuilding the only correct voter

Found by an independent model tester of the state checks. After a memory error, a voter was rebuilt from the wrong state without a check. The nodes reported a dispute and refused backups,
but `admin checksum` and the runbook said to rebuild the minority. All voters and the next backup then had the wrong state.

**Cause.** The advice counted a copy as an independent vote.

A first change only told the operator to read `status`, which shows a dispute only after the next state check. The command also waited, without a message, for a voter whose rebuild the dispute refused.

**Fix.** Each node reports whether its state is independent, in a new last field of `StatusDetails`. The command names nodes to rebuild only if a majority of all voters has an equal, independent state and no node reports a dispute.
Otherwise it says to rebuild none. Equal checksums also fail if a dispute stands and a voter is absent. A node that needs a snapshot during a dispute is omitted and named.

**Siblings.** The advice was also given for two differing nodes, for three different states, and where observers made the majority.

**Cost.** One more request per node. Nodes of 0.4.0 cannot say whether they are copies, so they form no majority, and neither does a voter that was ever rebuilt, from its restart until the next check.

**Tests.** `StateComparisonTest`, `StateDisputeTest` and `CopiedStateScenario`.
