# A copy onto an open file was found late or never

**Found by.** The model that added the check for deleted files.

**Symptom.** After `cp` onto the current segment, or the truncation of another, commands were acknowledged for up to a
second. A `cp` onto an earlier segment or onto `metadata` showed only at the next start.

**Cause.** A copy keeps the inode and the size. Only the periodic check read anything, and only recent batches.

**Fix.** Before it reports a batch, the writer polls inotify for `IN_CLOSE_WRITE`, which its own writes do not cause.
After an event the node counts as having a deleted file, until the snapshotter has read the metadata and the last batch
header of each segment above the snapshot. So a `touch` costs only a pause. The periodic check reads the metadata and
four of those headers in turn. It also reads the newest snapshot's header, and saves a new snapshot if that has changed.

**Cost.** One system call per log write, and one inotify instance. [A later fix](external-write-unnoticed.md) covers
writers that close no file.

**Tests.** `OverwrittenFileTest`, `OpenFileTest`, `FileEventTest`.
