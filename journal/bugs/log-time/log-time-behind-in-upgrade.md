# Log time loses a pause beside replicas of 0.2.0

Gone since 0.4.0, which refuses peers of 0.2.0. An independent model tester of recorded histories saw log time 0.2 to 1.2 s behind in mixed clusters.

**Symptom.** After a pause of 1.2 s and a kill of the leader, log time was 1.1 to 1.3 s behind in 10 of 10 runs: five with a leader
of 0.2.0, and five with a paused voter of 0.2.0.

**Cause.** The [bound on a notice's delay](log-time-loses-pause.md) needs 0.3 on both sides. A notice without a bound counts as
undelayed, and so does the anchor of a 0.2.0 voter, which wins the election's comparison as the most recent one.

**A fix that was reverted.** An anchor that was at most three election timeouts older counted as a lower bound, and a vote for a 0.2.0
candidate added that interval to its time of issue. An independent model tester of log time then made an outdated anchor
[from another time namespace](log-time-jumps-in-upgrade.md) override a correct one: log time stepped 10 days in 5 of 5 runs.

**A second attempt.** An older anchor of the same term counted as a lower bound if the running process had received it, with half speed assumed since.
With one of three processes on 0.2.0 and random pauses before each kill of the leader, 66 elections lost 2.8 s in all; without it, 60 lost 45.9 s.
It was [reverted](anchor-bounds-lose-time.md) with the rules on which it was built.

**What no rule can fix.** Any rule loses the interval between the two anchors, so also the part of a pause in which the leader ran. Let an anchor
of 0.2.0 be issued 100 ms after the previous one, and arrive 8 s late by that.

1. Log time ran at full speed, and the frame waited for 8 s.
2. A slowdown lost 100 ms between them, its notices were lost, and the frame waited for 7.9 s.

0.2.0 sends the same frames in both. A rule that is exact in the first steps ahead in the second.

A candidate of 0.2.0 continues from the anchor with the latest origin, even if it is its own and late. A voter could override it only by a false
origin, but the vote request has no anchor. So the voter sees the same if the candidate's anchor is late, and if it is exact and follows a
slowdown that the voter has missed. A false origin undoes that slowdown, or, with half speed assumed up to it, loses as much time in every
ordinary election.
