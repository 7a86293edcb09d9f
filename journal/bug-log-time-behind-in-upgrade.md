# Log time lost a pause beside replicas of 0.2.0

An independent model tester of recorded histories saw log time 0.2 to 1.2 s behind in mixed clusters.

**Symptom.** After a pause of 1.2 s and a kill of the leader, log time was 1.1 to 1.3 s behind in 10 of 10 runs: five with a leader
of 0.2.0, and five with a paused voter of 0.2.0.

**Cause.** The [bound on a notice's delay](bug-log-time-loses-pause.md) needs 0.3 on both sides. A notice without a bound counted as
undelayed, and so did the anchor of a 0.2.0 voter, which won the election's comparison as the most recent one.

**Fix.** Without a slowdown, one leader's offset changes only by drift, and a leader announces a slowdown at once. So an anchor that is at
most three election timeouts older gives a lower bound. A follower applies it to the notices of a 0.2.0 leader, and a candidate to the
anchor of a 0.2.0 voter. A candidate of 0.2.0 selects by the time of issue, so a vote for it adds that interval to this time.
The allowed drift is 0.2%: with 0.05%, a follower with a fast clock would gain without limit.

**Cost.** A slowdown or a step that an operator started within three election timeouts of the election of a 0.2.0 candidate may have to be
repeated.

**What remains**, only while a member runs 0.2.0, is that version's own behavior: a delay is lost if no voter of 0.3 in the election has
such an earlier anchor. That takes a delayed first notice of a term or process, or a voter that was down for longer. A notice that is
1 s late and a missed slowdown of 1 s then give the same frames. Only wall clocks differ, and an election must not trust them.

**Tests.** `ClockDelayTest.DelayedNoticeOfVersion02IsCorrectedByThePreviousOne`, `LateAnchorOfAVersion02VoterIsCorrectedByThePreviousOne`
and `VoteTakesPrecedenceOverTheLateAnchorOfAVersion02Candidate`.
