# Without fanotify, a truncated snapshot is published (open)

Found by an independent model tester of snapshots. After `truncate(2)` on the path of an unpublished snapshot, the node published it
without a warning, and the sole replica's next start was damaged.

**Cause.** inotify cannot tell that write from the node's own, and no close follows it.

**Why it is open.** Checking the file's size before the publication would cover a truncation after the last write; that was not tried.

**Test.** `UnpublishedSnapshotScenario.KnownIssueTruncationWithoutAnAttributedEventIsPublished`.
