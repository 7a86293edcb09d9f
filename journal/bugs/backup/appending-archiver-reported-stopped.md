# An archiver was reported as stopped while its downloads failed

**Found by.** An independent model tester of snapshot and archive files.

**Symptom.** Snapshot downloads from five replicas were each interrupted after 4 s. `status` advised starting the archiver, which was appending.

**Cause.** The archiver appended between the attempts, but reported its index only after the last one.

**Fix.** It also reports between attempts, if its last report is 10 s old. Such a report must finish before the next attempt, so an interval
of 2 s would consume the download's timeouts of 3 s. Its failures are kept for the reload of the configuration.

**Cost.** With a silent replica, the attempts pause for 1 s in 10.

**Limit.** During one transfer, the archiver neither appends nor reports. A report whose handshake takes over 1 s is cancelled.

**Test.** `AuditFaultTest.ArchiverReportsBetweenFailedSnapshotDownloads`. As an expected failure it paused a follower, and reached no download
if the archiver selected that one first. It now kills the follower.
