# Damage at the start of a batch stopped an audit

Found by an independent model tester of archives. `tail --results --archive` exited with 1 at a damaged entry that the cluster retained.

**Cause.** The replay returned to the cluster after damage only if the batch had an intact entry before it.

**Fix.** It always returns to the cluster. If no node has the entry, it reads the archive again, and reports the damage.

**Cost.** None.

**Test.** `AuditTest.ArchiveSuppliesWhatTheClusterNoLongerRetains`.
