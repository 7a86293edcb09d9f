# An audit waited for a full node whose snapshots were too new

Found by an independent model tester of the streams. The first index was retained but below every snapshot, and one observer was at
`max_subscribers`. `tail --results` exited with 1 instead of 3, and Python's `AuditSubscription` waited without an error.

**Cause.** A full node answered `no_snapshot` only if its newest snapshot was below the requested range.

**Fix.** It compares both snapshots, whose headers are in memory, with both ends of the range. Ignoring full nodes instead would report
a false gap when one has the snapshot.

**Cost.** None. A full node of version 0.2 is still awaited.

**Test.** `FullObserverTest.AuditReportsThatAllSnapshotsAreAboveARetainedEntry`.
