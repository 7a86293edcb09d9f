# With half of the nodes down, the archiver missed a rollback

Found by an independent model tester of leads from a review.

**Symptom.** After a rollback of all disks with the observers down, `archive` kept running, and appended the other
history after the log wrapped.

**Cause.** A conflict needed more than half of all configured nodes, reachable or not.

**Fix.** Three conflicts with current nodes suffice if no node continues the log. A `not_retained` after a conflict is a
conflict, not a gap. An archiver that first connects after the new history has wrapped sees a conflict only if that
history has a higher term at its last index; otherwise it reports a gap.

**Cost.** None.

**Tests.** `FailoverTest.ConflictIsReportedWhileMostNodesAreDown`,
`test_checksum_of_another_log_raises_while_other_nodes_fail`.
