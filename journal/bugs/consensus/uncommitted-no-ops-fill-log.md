# A follower cannot truncate uncommitted no-ops that fill its log (partly open)

**Found by.** A [scenario with many rounds](../../simulator-recovery-checks.md) and a small log.

**Symptom.** Nothing commits, and a replica rejoins again and again. Each round's no-op takes a block, until a follower's log is full.
That follower stores no entry of the next leader, still after 240 simulated seconds, and so counts toward no commit. Nothing is lost.

**Cause.** A follower truncates only while its writer is idle. The writer waits for space, which no snapshot can free, because the
entries are uncommitted.

**Fix.** A normal quorum completes a pending round before a later one, so a later one helps only through its recovery set. While a
voter's disk is stalled, the leader replaces a pending round only once the other voters are a sufficient set and have waited. No commit
rule changes, and a full ring could already postpone a round for any time.

**Cost.** Beside a stalled voter, a round starts after its set's wait instead of during it. That adds one write, or up to one
`recovery_timeout_ms` if the round must also find a member to be slow.

**Rejected, without an implementation.** Truncating while the writer waits frees nothing: the cancelling batch needs a block too, as
after a restart. Reusing the cancelled blocks lowers the durable position, which the marker takes for an old disk. Refusing no-ops near
the end of the log would prevent the election that a full log needs.

This did not cover [disks that stall in each write](slow-disks-replace-rounds.md), beside which rounds still repeated.

**Still open.** While [a command is pending and a majority has deleted files](pending-command-blocks-rejoin.md),
rounds complete without a commit, and each rejoin needs them. Once they have filled the logs, no voter can be rebuilt. The reserve of a
default log has 24,576 blocks of 4 KiB. Rounds also repeat while a member that the recovery set needs restarts without its marker, each
time within an election timeout and before the set has waited.

**Two failed attempts** at the pending command, both implemented and run:

| Attempt | Result |
|---|---|
| While the last round is complete but uncommitted and the log is full, a rebooted member's messages request no round | The logs filled as before, by two entries per reboot. The member's incarnation record also requests a round. |
| With 60 such entries, no round starts unless a voter is damaged | The logs kept their space, but the only intact voter stayed unverified. At the restart of replica 2 the leader lost its quorum and stepped down, and no election followed. `EveryRebootDuringAPendingCommandIsVerified` failed too. |

So each reboot needs its round, and a fix must reuse the blocks of complete rounds, which changes the log format.

**Tests.** `RejoinScenario.RebuildsWhileAMajorityIsStalledDoNotFillAFollowersLog` and
`RebootsBesideAStalledVoterStartNoRoundUntilTheRecoverySetHasWaited`. The latter failed a first version, which ignored a voter once its stall
made it count as unreachable. `DeletedFileScenario.KnownIssueRebootsDuringAPendingCommandFillTheLogs` is the expected failure.
