# Another program's write went unnoticed, and a `touch` could stall a replica

**Found by.** Independent model testers of the file check. The stall was a lead from reading it.

**Symptom.** After `truncate(2)` of an earlier segment, commands were acknowledged for a second. After a write into the
middle of a segment or of the snapshot, they were acknowledged until the next start, which found the directory damaged.
A `touch` held all acknowledgements until the snapshotter was free, and repeated ones did so for 2 s.

**Cause.** The only event was `IN_CLOSE_WRITE`, because `IN_MODIFY` reports the node's own writes too. The check that
followed read only headers. An acknowledgement waited until no event was unchecked, including those that came after it.

**Fix.** The node opens each file through a hard link that it removes at once, and watches its directory with inotify's
`IN_MODIFY | IN_EXCL_UNLINK`. The kernel then omits the node's own writes: of 100 by `pwrite` and 100 by io_uring it reported none, and of
100 by a writer that kept the file open, all. After another process's write,
`ExternalWriteMonitor` reads the whole file by the rules of recovery. A failure requests a snapshot, and the node counts
toward no command's commit until the file is unnecessary. A batch or snapshot that was unfinished at the event is read when it
becomes durable. A close alone delays nothing, and a batch waits only for the events before it.

Where a file cannot be linked, only a close counts as a write. That also applies if a filesystem gives the link another inode number, as
FUSE can, because the node would take its file for deleted.

| Alternative | Why not |
|---|---|
| fanotify, which names the writing process | 0.3.0 used it. Containers forbid it, it misattributes io_uring before Linux 6.1, and a user gets 128 groups. So it needed inotify as a second mechanism, with guesses about whose write an event was, and those missed a writer that kept the current segment open. |
| A write lease | It blocks readers too, and the node's own descriptor excludes a read lease. |
| Compare each file's change time | One system call per segment for each batch. |

The hard link was first rejected, because `/proc` shows every open file as deleted. That is a smaller cost than a lost command.

**What cannot be fixed.** A store through `mmap`, an AIO write and a write to the device cause no event. The node then sees the
same as when the device corrupts a block: nothing, until it reads that block. Only rereading the whole log and the snapshot
before each acknowledgement would tell. These writes are corruption, which the fault bound covers.

**Cost.** Opening a file takes seven more system calls, and a log write none, or one with a separate snapshot
directory. The node reads a file once after each external write.

**Tests.** `OverwrittenFileTest`, `ExternalWriteTest`, `FileEventTest`, `OwnWriteTest`.
