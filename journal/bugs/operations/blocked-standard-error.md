# A stalled log reader kept `serve` from stopping

**Found by.** An independent model tester of stress.

**Symptom.** With a full pipe, the node still ran 15 s after SIGTERM, and after a log write error.

**Cause.** The main thread both waited for signals and wrote the log, and a failing thread printed before it exited.

**Fix.** The log has a thread of its own, from before the disks are opened. A fatal error or a failed `CHECK` arms a
one-second alarm before it prints. At shutdown, the process exits directly if the log takes nothing for a second,
because `exit` would wait for the stream's lock. `cluster` waits for its output and for signals together, and `archive`
skips the lines that would block.

**Cost.** One thread. The last messages are lost if nobody reads them.

**Tests.** `DaemonTest.NodeStartsAndStopsWithAStalledReader`, `DaemonTest.WriteErrorStopsTheNodeWithAStalledReader`.
