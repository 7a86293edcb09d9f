# Commands were acknowledged for a second after their segments were deleted

**Found by.** The model that checked 0.2.0 recorded it, and two independent model testers reproduced it.

**Symptom.** 81 to 139 acknowledged deposits were in no file of any replica.

**Cause.** Only the snapshotter looked for deleted files, once a second, and no acknowledgement depended on it.

**Fix.** The log writer checks before it publishes each batch: one `statx` of the segment's full path, and one `fstat`
of the directory, whose change time tells whether the other names need a check. The sequencer loads the result after the
durable index, so no index is reported without it.

inotify was considered and not built. It reports no mount, needs a watch on each ancestor and symbolic link, cannot tell
a truncation from the writer's own writes, and is one more resource with a limit. The `statx` requests no timestamp:
from Linux 6.13, a query makes the next write store a fine-grained one, which would dirty the inode for each batch.

**Cost.** Two system calls per log write, which took 1.2 µs together in a loop, for a path of five components.

**Tests.** `OpenFileTest.NextWriteReportsItsDeletedSegment`, `DeletedFileScenario`.
