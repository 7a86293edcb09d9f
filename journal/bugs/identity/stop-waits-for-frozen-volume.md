# A node did not exit after SIGTERM on a frozen volume

**Found by.** An independent model tester of disk faults, before the release.

**Symptom.** An idle follower ran until the thaw, and SIGKILL did not end it either. Version 0.4.0 exited in 0.1 s.

**Cause.** A stop writes [the run record](copy-from-last-run.md), and Linux waits for a thaw uninterruptibly.

**Fix.** A child process first removes a directory that does not exist. That call waits for a thaw, but for no write, so a slow disk does not
pass for a frozen one. If it has not returned after 2 s, the node exits without the record, which is as safe as a crash.

**Rejected.** A thread with a timeout, because a process cannot exit before all its threads have. A probe that writes, because a
slow disk would then lose its clean stop.

**Cost.** One short process and about 1 ms per stop. On a frozen volume the child remains until the thaw, with the node's memory but without its sockets and locks.

**Remains.** A device whose writes hang without a freeze still delays the exit. So does a write that began before the stop, as in 0.4.0.

**Tests.** `FrozenFilesystemTest`. On real processes, a follower on a frozen ext4 volume exited within the case's 5 s.
