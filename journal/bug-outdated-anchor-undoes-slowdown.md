# The only anchor undid a slowdown that it had missed

Found by reading the code, as the general form of [a bug in upgrades](bug-log-time-jumps-in-upgrade.md). 0.2.0 has the same rule.

**Symptom.** In the simulator, one voter was stopped during a slowdown of 6 s, and the other hosts rebooted. Log time stepped 6 s ahead.

**Cause.** A new leader trusted the most recent anchor, however old.

**Fix.** The log shows an anchor's age: the last timestamp minus its origin. No slowdown before that entry lost more. An anchor that is older than
three election timeouts therefore gives only an interval, and within it the rule for a reboot of all hosts decides. During a slowdown this
applies at any age. The result is never later than before, so the change cannot expire a hold earlier.

**Cost.** With only outdated anchors, wall clocks that are behind, or an outage of over 10 minutes, lose up to the smaller of that age and the outage.

**What no rule can fix.** Let the anchor be 6 s older than the last entry and show 6 s more than it, and let the wall clocks agree with it.

1. There was no slowdown, and the outage took 6 s. Log time must advance by 6 s.
2. A slowdown lost 6 s, the outage took no time, and the wall clocks stepped 6 s ahead in it. Log time must not advance.

The logs, markers and clocks are equal, because the reboots erased every record of the slowdown. The leader acts as in the first, so wrong
wall clocks add at most the missed slowdown, and at most 10 minutes. Only a slowdown in the log itself would differ, which is a new entry format.

**Tests.** `LogTimeScenario.OnlyAnchorAfterARebootDoesNotUndoTheSlowdownThatItMissed`, `OutdatedAnchorKeepsLogTimeThroughAShortOutage`,
`KnownIssueOnlyAnchorUndoesASlowdownIfTheWallClocksHaveSteppedAheadSince`, and `LogClockTest`.
