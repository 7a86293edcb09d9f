# Slow disks replace each rejoin round before it completes (partly open)

**Found by.** An independent model tester of recovery beside stalled disks.

**How it showed.** Of five voters, the leader wrote in 1.2 s and a follower in 0.8 s. After the other three rebooted, nothing was
committed for 85 s, and the log had 143 uncommitted no-ops.

**Cause.** A slow disk is not stalled in the first `disk_stall_timeout_ms` of a write. So the leader left and reentered the recovery set
with each write. Each change replaced the pending round, and the new no-op caused the next write.

The simulator showed a second cause, with three voters and writes of 0.7 and 3 s. A [postponed](uncommitted-no-ops-fill-log.md)
replacement stayed due after a normal quorum had completed the round. It started before the leader had announced that commit, so the
rebooted follower was never verified.

**Fix.** If the set changes although every voter's availability and incarnation id are the same, the replacement has an exponential
backoff. The first is immediate, the second needs a round as old as `disk_stall_timeout_ms`, and that age doubles until no round is
pending or due. A voter that becomes reachable, restarts or ends its isolation has no backoff. The leader also decides on a replacement
anew in each heartbeat interval. No rule for forming or completing a set changes.

Simulated time until all are verified, over six reboot schedules, with election, disk stall and recovery timeouts of 0.3, 0.5 and 2 s:

| Voters, rebooted | Writes of the leader and a follower | Before | Backoff alone | Both changes |
|---|---|---|---|---|
| 5, 3 | 1.2 and 0.8 s | Over 90 s in five | 4.5 to 11.2 s | 5.2 to 7.8 s |
| 5, 3 | 3.5 and 2.5 s | Over 90 s | 24 to 35 s | 12 to 32 s |
| 3, 1 | 0.7 and 3 s | Over 90 s | Over 90 s | 2.7 to 3.1 s |
| 4, 2 | No delay and 2.5 s | 12 to 35 s | The same | The same |
| 4, 2 | 2.5 and 3.5 s | Over 90 s | The same | The same |

**Cost.** If a disk stops after several replacements, a set without it can start later by the current backoff.

**The last two rows.** A follower whose write outlasts `disk_stall_timeout_ms` plus `recovery_timeout_ms` counts as unreachable. If every
recovery set needed it, the leader stepped down for lack of a quorum, and the election needed the same disk. The leader now stays for
four recovery timeouts while that voter responds, and the last row takes 11 s. Recovery sets are unchanged. If the disk never
resumes, `status` gives its advice 6 s later.

**Still open.** If the leader reboots too, the election needs that voter. All were then verified only after 30 to 51 s and five or six
candidacies. A voter must have answered for a recovery timeout, the write of a vote restarts that wait, and the candidacy times out first.
Letting it win once the wait ends changed no result, because its owner has deferred to another pre-vote by then. Counting a stalled
voter's responses as answers would keep a hung disk in every set.

**Tests.** `SlowDiskRejoinScenario.RoundCompletesAlthoughEachWriteChangesTheRecoverySet` and
`PostponedReplacementDoesNotReplaceACompleteRound`. `LeaderWaitsForARequiredVoterThatWritesSlowerThanTheRecoveryTimeout`.
`KnownIssueElectionsRepeatIfTheLeaderRebootsBesideASlowRequiredVoter` is the
expected failure.
