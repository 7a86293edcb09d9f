# Log time loses a pause beside replicas of 0.2.0

Fixed as far as that cannot move log time ahead. An independent model tester of recorded histories saw log time 0.2 to 1.2 s behind in mixed clusters.

**Symptom.** After a pause of 1.2 s and a kill of the leader, log time was 1.1 to 1.3 s behind in 10 of 10 runs: five with a leader
of 0.2.0, and five with a paused voter of 0.2.0.

**Cause.** The [bound on a notice's delay](bug-log-time-loses-pause.md) needs 0.3 on both sides. A notice without a bound counts as
undelayed, and so does the anchor of a 0.2.0 voter, which wins the election's comparison as the most recent one.

**A fix that was reverted.** An anchor that was at most three election timeouts older counted as a lower bound, and a vote for a 0.2.0
candidate added that interval to its time of issue. An independent model tester of log time then made an outdated anchor
[from another time namespace](bug-log-time-jumps-in-upgrade.md) override a correct one: log time stepped 10 days in 5 of 5 runs.

**Fix.** An older anchor of the same term is a lower bound under two conditions, which the reverted fix lacked: the running process received it,
so it is not from another namespace, and half speed is assumed since. A follower of 0.2.0's leader corrects notices that way, and a candidate corrects
votes. In the unit tests, a pause of 8 s now loses 100 ms instead of 8 s.
With one of three processes on 0.2.0 and random pauses before each kill of the leader, 66 elections lost 2.8 s in all; before, 60 lost 45.9 s.

**What no rule can fix.** The interval between the two anchors is still lost, so also the part of a pause in which the leader ran. Let an anchor
of 0.2.0 be issued 100 ms after the previous one, and arrive 8 s late by that.

1. Log time ran at full speed, and the frame waited for 8 s.
2. A slowdown lost 100 ms between them, its notices were lost, and the frame waited for 7.9 s.

0.2.0 sends the same frames in both. A rule that is exact in the first steps ahead in the second.

A candidate of 0.2.0 continues from the anchor with the latest origin, even if it is its own and late. A voter could override it only by a false
origin, but the vote request has no anchor. So the voter sees the same if the candidate's anchor is late, and if it is exact and follows a
slowdown that the voter has missed. A false origin undoes that slowdown, or, with half speed assumed up to it, loses as much time in every
ordinary election.

**Tests.** `ClockDelayTest.KnownIssueDelayedNoticeOfVersion02IsNotCorrected` and `KnownIssueLateAnchorOfAVersion02VoterIsNotCorrected`, which assert the
bound, and `KnownIssueVersion02CandidateSelectsItsLateAnchor`. `VoteForAVersion02CandidateHasTheOriginOfTheAnchor` fails with the reverted fix.
`AnchorOfAnEarlierProcessDoesNotRaiseALaterVote` and `EarlierAnchorOfAVersion02VoterDoesNotRaiseLogTime` check the first condition.
