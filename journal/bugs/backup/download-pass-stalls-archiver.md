# Failed snapshot downloads stopped an archiver until the log wrapped

Found by an independent model tester of archives. After a gap, each download from five replicas was interrupted. Nothing was appended
for 40 s, which left a second gap.

**Cause.** The archiver appended only between calls of `download_snapshot`, and a call tries every source at least twice.

**Fix.** It catches up after each failed attempt, for at most 3 s.

**Limit.** The log must still retain the entries of one transfer's duration.

**Test.** `AuditFaultTest.ArchiverAppendsEntriesBetweenFailedSnapshotDownloads`.
