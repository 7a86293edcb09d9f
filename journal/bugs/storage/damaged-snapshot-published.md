# A snapshot was published after another process had damaged it

**Found by.** An independent model tester of snapshot and archive files.

**Symptom.** A single replica's unpublished snapshot was truncated after the log had wrapped. The replica published it, and began to overwrite
its only intact snapshot with the replacement. After a kill it started damaged.

**Cause.** The write's event was recorded, but the file was verified only after its publication.

**Fix.** After such an event, the snapshotter and the fetcher read the content first, and save or download a corrupt snapshot again.

**Cost.** One more read of the snapshot, only after an event.

**Limit.** A write that follows this check is still handled after the publication. A [later fix](inotify-truncation-is-published.md) reads every snapshot.

**Test.** `UnpublishedSnapshotScenario.TruncatedFileIsSavedAgainBeforeItsPublication`. For the fetcher, `DiskErrorScenario.TruncatedDownloadIsRepeated`.
