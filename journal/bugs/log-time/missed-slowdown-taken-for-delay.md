# A missed slowdown is taken for a frame's delay

Found by an independent model tester of log time, after [an earlier fix](election-undoes-slowdown.md).

**Symptom.** A follower behind 900 ms of delay was down for a slowdown of 0.8 s. Log time stepped 0.8 s ahead in 17 of 18 elections. After a
reboot of such a follower, it lost 0.7 s in 6 of 18.

**Cause.** `correct_delay` assumes full speed between two anchors unless something disproves it, so the outdated offset is renewed with
each notice. In the same way, a member keeps the offset of an earlier term, and can regain in one step what an election has lost. And a vote
does not say how late its anchor may be. Each error is at most the delay of a frame or the age of a ballot.

**An attempt that failed.** Notices and votes carried the time since the last slowdown, votes carried their possible lag, and only anchors of one
term corrected each other. That lost whole partitions, and was [reverted](anchor-bounds-lose-time.md).

**Not tried.** Each anchor could carry the total time that slowdowns have lost, which makes the correction exact. That total must survive elections,
restarts and members on 0.2.0, so it changes the marker as well as the frames.

**Fix.** A slowdown starts a term, and only anchors of one term correct each other, so [every anchor is a lower bound](../../log-time.md#every-anchor-a-lower-bound).
A late first notice loses no partition, because the previous term's anchor counts until the new term has committed.

**Tests.** `LogTimeScenario.FollowerOnASlowLinkDoesNotTakeAMissedSlowdownForDelay`. In `ClockDelayTest`:
`PausedCandidateThatMissedASlowdownDoesNotUndoIt`, `LateAnchorOnASlowLinkLosesToAnEarlierExactOne` and
`AnchorOfAnEarlierTermDoesNotRegainTheTimeThatAnElectionLost`.
