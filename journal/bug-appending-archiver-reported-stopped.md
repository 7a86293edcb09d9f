# Open: an archiver is reported as stopped while its downloads fail

**Found by.** An independent model tester of snapshot and archive files.

**Symptom.** Snapshot downloads from five replicas are each interrupted after 4 s. `status` advises starting the archiver, which is appending.

**Cause.** The archiver appends between the attempts, but reports its index only after the last one.

**Why it is open.** A report between attempts must finish before the next download, which takes up to 1 s of its 3 s timeouts. It would also
consume the failures that make the archiver reload its configuration. No entry is lost.

**Test.** `AuditFaultTest.KnownIssueArchiverSendsNoReportBetweenFailedSnapshotDownloads`, an expected failure.
