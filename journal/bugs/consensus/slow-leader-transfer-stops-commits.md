# The transfer of a slow leader stopped commits for seconds

**Found by.** An independent model tester of the [fix for slow leaders](slow-replica-leads.md), which caused it.

**Symptom.** Only the leader's state machine took 1 ms per command, at 8,500 commands/s. Nothing was committed for 5.7 to 7.3 s.

**Cause.** A transfer refuses commands, and waited without a limit until the leader had applied and answered its backlog.

**Fix.** A transfer does not wait for replies once the leader is `disk_stall_timeout_ms` behind and the target is less than half as far
behind. That is the condition that starts an automatic transfer, so such a transfer does not wait at all. A stop or a requested
transfer follows the same rule. If the target has a backlog too, it could not serve sooner, so the leader still answers first.
The gap is now at most 0.5 s in the same case. A [later fix](../overload/transfer-blocks-replies.md) also requires a majority without a backlog.

**Cost.** The pending commands of such a leader get `outcome_unknown`, also at a planned stop. The client libraries retry them.

**Tests.** `ApplyBacklogTest.LeaderWithABacklogHandsOverWithoutApplyingIt` and `StoppingLeaderAppliesItsBacklogForOnlyOneDiskStallTimeout`.
`LeaderWithABacklogAnswersItsCommandsAndHandsOver` required the unlimited wait. Its assertions remain, for a slow target, in
`LeaderAnswersItsCommandsWhileTheTargetHasABacklogToo`.
