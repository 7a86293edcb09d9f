# A snapshot above `ulimit -f` killed the replica

**Found by.** An independent model reviewer, from the code.

**Symptom.** By the code, the process died of SIGXFSZ without a message.

**Cause.** The signal had its default action, and `EFBIG` counted as a disk error.

**Fix.** The signal is ignored, and `EFBIG` counts as a full disk, so the node serves and tries again. A limit below one
segment fails the start.

**Cost.** None.

**Tests.** `LinuxDiskTest.FileSizeLimitCountsAsAFullDisk`, `DaemonTest.FileSizeLimitBelowASegmentFailsTheStart`.
