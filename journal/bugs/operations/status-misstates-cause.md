# `status` named the wrong cause

Found by an independent model tester of the runbook.

| Situation | `status` said | Cause | Now |
|---|---|---|---|
| Three of five voters run without their volumes | Start or reconnect the others | An undamaged replica's reason outranks theirs | It also names the damaged voters and their volumes |
| Only an observer answers | The leader does not answer | An observer has no wait reason | No replica answers |
| A voter's log is full | It has a stalled disk | The wait for a segment counts as a write | It has a full log |

**Cost.** None.

**Tests.** `RecoveryAdviceTest.DamagedVotersAreNamedIfNoMajorityIsLeft`, `.ObserverIsNoEvidenceOfALeader`,
`StatusAdviceTest.WriterThatWaitsForLogSpaceIsNoStalledDisk`.
