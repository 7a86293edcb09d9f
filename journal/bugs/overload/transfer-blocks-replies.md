# A transfer stopped all replies if the majority needed the slow leader

**Found by.** An independent model tester of the [fix for slow transfers](../consensus/slow-leader-transfer-stops-commits.md), which caused it.

**Symptom.** One voter of three was stopped, and the leader's embedded state machine took 1 ms per command. No reply arrived for 3 s.

**Cause.** The leader skipped its replies if the target had no backlog. But the new leader needs a majority's checksum at its first
entry, so it held every retry until the old leader had applied its whole backlog.

**Fix.** Replies are skipped only if the target and a majority without the leader are known to have no backlog. A stopped or diverged
voter does not count, nor does one of version 0.2, which reports no applied index.

**Cost.** Without such a majority, a slow leader again refuses new commands while it answers its backlog, with any state machine.

**Tests.** `ApplyBacklogTest.SlowLeaderRepliesIf*`. The two tests that skip replies beside one slow follower now have five voters.
