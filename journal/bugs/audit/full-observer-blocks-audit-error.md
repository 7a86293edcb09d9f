# A full observer kept an audit from reporting "not retained"

Found by an independent model tester of the streams. No node retained the first index, and one observer was at `max_subscribers`.
`tail --results` failed as unavailable after 10 s, and Python's `AuditSubscription` waited without an error.

**Cause.** To name the lowest index that works, the audit searches for ever older snapshots until no node has one. A full node reads
no disk, so it cannot rule out an older snapshot, and the last search waited for it.

**Fix.** That search waits for no full or silent node.

**Cost.** The named index can be above a snapshot that only such a node has.

**Test.** `FullObserverTest.AuditReportsThatNoNodeRetainsTheEntry`.
