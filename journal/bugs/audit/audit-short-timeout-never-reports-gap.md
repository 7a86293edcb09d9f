# An audit with a short timeout never reported a gap

Found by an independent model tester of [an earlier fix](audit-false-gap-after-restore.md). A reader with `unavailable_timeout_ns` of
1 s resumed at a restored index whose snapshot was replaced, while one observer was paused. It threw `ClusterUnavailable` 23 times in 45 s,
and never `IndexNotRetained`.

**Cause.** A search for a snapshot waits about 5 s for a silent node. The shorter timeout interrupted that wait, and each retry restarted it.

**Fix.** `download_snapshot` finishes that wait if a node has answered that it has no such snapshot, and none is full or has closed the
connection. This covers the audit's other searches too. Shortening the wait instead would report a false gap when a slow node has the snapshot.

**Cost.** Such a search takes about 5 s, even with a shorter `unavailable_timeout_ns`.

**Test.** `FailoverTest.SnapshotSearchWaitsForASilentNodeBeyondAShortUnavailableTimeout`.
