# A follower cannot truncate uncommitted no-ops that fill its log

**Found by.** A [scenario with many rounds](simulator-recovery-checks.md) and a small log.

**Symptom.** Nothing commits, and a replica rejoins again and again. Each round's no-op takes a block, until a follower's log is full.
That follower stores no entry of the next leader, still after 240 simulated seconds, and so counts toward no commit. Nothing is lost.

**Cause.** A follower truncates only while its writer is idle. The writer waits for space, which no snapshot can free, because the
entries are uncommitted.

**Open.** It takes about one round for each free block of the log. A restart is no repair: the follower then truncates and applies, but
its log stays full, so it stores nothing. A rebuild from an empty disk repairs it.

**Test.** `RejoinScenario.KnownIssueFollowerCannotTruncateUncommittedNoOpsThatFillItsLog` is the expected failure. It passes with a log
of eight times the size.
