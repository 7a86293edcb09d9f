# With half of the nodes down, the archiver missed a rollback

Found by an independent model tester of leads from a review.

**Symptom.** After a rollback of all disks with the observers down, `archive` kept running, and appended the other
history after the log wrapped.

**Cause.** A conflict needed more than half of all configured nodes, reachable or not.

**Fix.** Three conflicts with current nodes suffice if no node continues the log. A `not_retained` after a conflict is a
conflict, not a gap. An archiver that first connects after the new history has wrapped compares
[term starts](../storage/conflict-overwritten-by-fetch.md).

**What no node can detect.** A consumer stores only an index. Either it read up to there before a rollback of all disks, or
after it. Its request and every disk are equal in both cases, and the second is an ordinary restart. The rolled-back cluster
cannot skip those indexes as a restored one does, because nothing tells it of the rollback.

**Cost.** At its start, the archiver reads up to one more file.

**Tests.** `FailoverTest.ConflictIsReportedWhileMostNodesAreDown`,
`test_checksum_of_another_log_raises_while_other_nodes_fail`.
