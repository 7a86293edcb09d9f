# Without fanotify, a truncated snapshot was published

Found by an independent model tester of snapshots. After `truncate(2)` on the path of an unpublished snapshot, the node published it
without a warning, and the sole replica's next start was damaged.

**Cause.** inotify cannot tell that write from the node's own, and no close follows it.

**Fix.** Every saved or downloaded snapshot is read back against its checksums before its publication. That also covers overwrites,
`mmap` and a late event. A size check would miss a truncation during the save, since the next chunk extends the file again. The expected
size is now at least the end of the last chunk, so the periodic check finds a truncation that follows the read.

**Cost.** One unpaced sequential read of each snapshot, one chunk at a time, which delays its publication. Its effect on the commit latency
of a log on the same device was not measured.

**Tests.** `UnpublishedSnapshotScenario.TruncationWithoutAnEventIsNotPublished`, and in `ExternalWriteTest`:
`TruncationDuringASaveIsFoundWithoutAnEvent`, `TruncationBetweenTheVerificationAndThePublicationIsReportedWithoutAnEvent`.
The reads change the simulator's schedules. The first seed that fails with the mutation `ignore_marker` now shows a stall, so that test
looks for its unchanged pattern in the first five failures, as two other mutations' tests do.
