# An observer with another history fed it to consumers

Found by an independent model tester of durability.

**Symptom.** The replicas were formatted anew, and an observer kept its directory. `backup`, `tail` and `ledger list`
returned the old cluster's commands, and exited with 0.

**Cause.** An observer that was ahead of its source counted as up to date, never compared its last entry, and was the
consumers' first choice.

**Fix.** An observer is current only at its source's commit index, whose id the heartbeat carries. It stops if the
leader proves a shorter log, or if current nodes do not continue it. A consumer without a checksum to compare takes
entries and snapshots from current nodes first. It falls back to the others, so that a cluster without a leader can be
read. If a current node answered but had recycled the entries, the consumer compares that node's
[term starts](../storage/conflict-overwritten-by-fetch.md) with the fallback's.

**What no node can detect.** An observer and a consumer reach only each other. The replicas are down, or they were rolled
back and run elsewhere. Both see the same disk and no message in either case. Refusing in both would make the log unreadable
after the loss of the replicas, when an observer has the only copy. What it serves was committed.

**Cost.** An observer needs an empty directory after the replicas have lost their history.

**Tests.** `StreamScenario.ObserverWithALongerHistoryStops`, `ObserverWithAnotherHistoryFeedsNoConsumerAndStops`,
`IsolatedObserverServesNoLostEntryThatTheReplicasHaveRecycled`,
`test_first_entries_come_from_a_current_node_if_there_is_one`.
