# Another program's write went unnoticed, and a `touch` could stall a replica

**Found by.** Independent model testers of the file check. The stall was a lead from reading it.

**Symptom.** After `truncate(2)` of an earlier segment, commands were acknowledged for a second. After a write into the
middle of a segment or of the snapshot, they were acknowledged until the next start, which found the directory damaged.
A `touch` held all acknowledgements until the snapshotter was free, and repeated ones did so for 2 s.

**Cause.** The only event was `IN_CLOSE_WRITE`, because `IN_MODIFY` reports the node's own writes too. The check that
followed read only headers. An acknowledgement waited until no event was unchecked, including those that came after it.

**Fix.** fanotify names the process of each write, and needs no privilege for that. After another process's write,
`ExternalWriteMonitor` reads the whole file by the rules of recovery. A failure requests a snapshot, and the node counts
toward no command's commit until the file is unnecessary. A batch or snapshot that was unfinished at the event is read when it
becomes durable. A close alone delays nothing, and a batch waits only for the events before it.

Without fanotify, `IN_MODIFY` counts for every file that the node is not writing, and a close for the others. AIO causes no
events, so a node whose first batch has caused none counts every event of a log file. With inotify and another back end, a writer that keeps
the current segment open is still noticed only when it closes it: the kernel merges its events with the node's. That is
`ExternalWriteTest.KnownIssueUnattributedWriteToTheCurrentSegmentIsTakenForTheNodes`.

| Alternative | Why not |
|---|---|
| A write lease | It blocks readers too, and the node's own descriptor excludes a read lease. |
| Compare each file's change time | One system call per segment for each batch. |
| Hide the node's own writes with `IN_EXCL_UNLINK` | Every open file would show as deleted in `/proc`. |

**What cannot be fixed.** A store through `mmap`, an AIO write and a write to the device cause no event. The node then sees the
same as when the device corrupts a block: nothing, until it reads that block. Only rereading the whole log and the snapshot
before each acknowledgement would tell. These writes are corruption, which the fault bound covers.

**Cost.** The kernel queues one event per log write. The number of system calls is the same, or one more with a separate snapshot
directory. The node reads a file once after each external write.

**Tests.** `OverwrittenFileTest`, `ExternalWriteTest`, `FileEventTest`, `OwnWriteTest`.
