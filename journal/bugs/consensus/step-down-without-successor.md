# A leader stepped down although no majority could commit

Found by an independent model tester.

**Symptom.** With one of three voters down and a stalled disk on another, reads stopped too, until that disk wrote again.

**Cause.** The leader [stepped down](stalled-leader-keeps-leadership.md) in case the silent voter was only behind a dead
link. The election then needed a vote from the stalled disk.

**Fix.** Each follower reports which healthy voters it has heard, and a silent voter counts only if the successor has. A voter
that hears no leader sends pre-votes anyway. One whose link fails only towards the leader does not, so the leader marks its
requests to a silent voter, which then sends its report to all voters. This replaces the longer timeout for a voter whose port
refuses connections.

Asking the successor to send pre-votes as probes was rejected: their responses start the wait of a recovery set, which safety
depends on. A settings report does not.

**Cost.** 8 bytes per report, and one header flag; 0.2 ignores both. A follower of 0.2 reports no voters. The leader cannot
tell a dead link from a dead host then, and steps down unless the silent voter has exited. During an upgrade, a dead host and a stalled disk
therefore stop reads too.

**Tests.** `ProgressScenario.BareMajorityWithAStalledDiskServesReads` and `BareMajorityWithADeletedFileServesReads`.
`LeaderWithAStalledDiskThatCannotHearAFollowerIsReplaced` covers the one-way link.

## Faults of the first fix

An independent model tester of the fix found both.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With a dead link and a stalled disk, the leader never gave way to a follower of 0.2 | The absent report counted as "hears nobody" | See the cost above | `StepDownTest` |
| The leader stepped down for a voter that could send but not receive, and reads stopped | Any pre-vote counted as a working link | A pre-vote says whether its recipient's responses arrive | `ProgressScenario.VoterThatCannotReceiveCausesNoStepDown` |
