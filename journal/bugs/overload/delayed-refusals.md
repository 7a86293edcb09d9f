# A leader accepted or held commands that it could not commit

An independent model tester of request histories found the first two, and a model review of changed tests the third.

| Symptom | Cause | Fix |
|---|---|---|
| No reply while both followers' disks were stalled | Admission checked only space | `busy` with `log_full`. A new reason would raise an exception in the Python client of 0.2. |
| `outcome_unknown` after 70 ms, although both followers had exited | A leader ignored exits | `not_leader` once too many have exited, or have been silent for 55 ms |
| A new leader held requests for up to an election timeout | It announced itself before its first commit | That is removed. |

**What remains.** For 40 ms and one heartbeat interval, a partition and a pause of the followers give the leader the same
input, and the pause must refuse nothing. Likewise a write that will finish just before `disk_stall_timeout_ms` looks like
one that never will.

**Cost.** Each failover and transfer takes one client round trip more: about 2 ms at 1 ms of delay, by
[scale.md](../../scale.md). Disks that always take longer than `disk_stall_timeout_ms` cause `busy` during the rest of each write.

**Tests.** `ProgressScenario.StalledMajorityCausesBusyUntilItWritesAgain`, `LeaderRefusesCommands*` and
`PauseOf40MsCausesNoRefusal`; `NewLeaderScenario`; and
`SessionScenario.AppendedCommandGetsOutcomeUnknownAndItsRetryIsAppliedOnce`, which again expects `not_leader` within 20 ms.

With writes of 1.1 s on every disk, the first version refused each command that arrived in the second half of a write, although
slow disks must not end service. The case of [slow commits](../clients/no-session-with-slow-commits.md) showed it. After a commit that
outlasted the stall timeout, refusals now start at four such timeouts (`ProgressScenario.UniformlySlowDisksCauseNoRefusal`).
