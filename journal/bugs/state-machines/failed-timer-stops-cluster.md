# An `advance_time` that throws stops every replica, at each start

**Found** as the sibling of a [failing command](failed-command-stops-cluster.md). **Not fixed.**

**Cause.** The entry whose time fires the timer is committed, so each replay repeats the call. The timer stays due, so the call for each later entry throws too.

**Attempts,** on three simulated replicas with a timer that throws at its expiry:

- Skipping the command that set the timer, with `skipped_commands`. Its result is recorded, so all three replicas diverged and none served. It was also acknowledged, so the skip would lose it.
- A patch that let `skipped_commands` omit the `advance_time` of one entry. The replicas failed at index 12, then at the next leader's no-op at 13, and so on. After six rounds they failed at 17, and none had served.

**Rejected on paper.** Omitting every call from an index on keeps the replicas equal, but stops all timers, so that holds never expire, and freezes the clock of a state machine that takes it from there.
The deadline stays in the past, and the corrected executable would have to omit the same calls. That trades a visible outage for wrong answers. Continuing after the exception keeps a half-changed state.

Only the state machine can remove its timer, so the remedy is an executable that does. The error names the index.

**Test.** `FailedTimerScenario.KnownIssueClusterResumesWithoutANewExecutable`.
