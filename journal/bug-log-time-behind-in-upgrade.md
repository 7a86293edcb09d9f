# Log time loses a pause beside replicas of 0.2.0

Open until the upgrade is complete. An independent model tester of recorded histories saw log time 0.2 to 1.2 s behind in mixed clusters.

**Symptom.** After a pause of 1.2 s and a kill of the leader, log time was 1.1 to 1.3 s behind in 10 of 10 runs: five with a leader
of 0.2.0, and five with a paused voter of 0.2.0.

**Cause.** The [bound on a notice's delay](bug-log-time-loses-pause.md) needs 0.3 on both sides. A notice without a bound counts as
undelayed, and so does the anchor of a 0.2.0 voter, which wins the election's comparison as the most recent one.

**A fix that was reverted.** An anchor that was at most three election timeouts older counted as a lower bound, and a vote for a 0.2.0
candidate added that interval to its time of issue. An independent model tester of log time then made an outdated anchor
[from another time namespace](bug-log-time-jumps-in-upgrade.md) override a correct one: log time stepped 10 days in 5 of 5 runs.

**Why it stays.** It is the behavior of 0.2.0. Without a bound, a late notice and a missed slowdown give the same frames, so any rule that
prefers the older anchor can move log time ahead. An early expiry cannot be undone, while `admin adopt-wall-clocks` removes a lag at once.

**Tests.** `ClockDelayTest.KnownIssueDelayedNoticeOfVersion02IsNotCorrected`, `KnownIssueLateAnchorOfAVersion02VoterIsNotCorrected` and
`KnownIssueVersion02CandidateSelectsItsLateAnchor`. `VoteForAVersion02CandidateHasTheOriginOfTheAnchor` fails with the reverted fix.
