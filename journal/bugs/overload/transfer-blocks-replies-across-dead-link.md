# A transfer stopped all replies if the target could not reach the third voter

**Found by.** An independent model tester of the [previous fix](transfer-blocks-replies.md).

**Symptom.** The link between two followers was down, and the leader's embedded state machine took 1 ms per command. No reply arrived for 3 s.

**Cause.** The leader skipped its replies if it heard a majority without a backlog. The target did not reach that majority, so it
waited for the old leader's results. Followers exchange no frames, so no replica knew of the link.

**Fix.** A TimeoutNow that skips replies has a flag. The target then sends commit notices to the other followers, and campaigns at a
repeated TimeoutNow only if their responses complete a majority. Otherwise the leader answers its backlog, and then omits the flag.
The gap was 0.6 s in the same case.

**Cost.** A slow leader's transfer takes one more round trip and heartbeat interval. The flag is never sent to a version before 0.3.
Across a dead link, the leader refuses new commands while it answers its backlog.

**Tests.** `ApplyBacklogTest.TargetOfASlowLeaderCampaignsOnlyIfItReachesAnotherMajority` and
`SlowLeaderAppliesItsBacklogWhileTheTargetDoesNotCampaign`.
