# A missed slowdown was taken for a frame's delay

Found by an independent model tester of log time, after [an earlier fix](bug-election-undoes-slowdown.md).

**Symptom.** A follower behind 900 ms of delay was down for a slowdown of 0.8 s. Log time stepped 0.8 s ahead in 17 of 18 elections. After a
reboot of such a follower, it lost 0.7 s in 6 of 18.

**Cause.** `correct_delay` assumed full speed between two anchors unless something disproved it, so the outdated offset was renewed with
each notice. By the same mistake, a member kept the offset of an earlier term, and regained in one step what an election had lost. And a vote
did not say how late its anchor might be.

**Fix.** One invariant: an anchor is never ahead of its term's leader, as of its origin and apart from drift. A correction needs proof that it keeps this.

- Notices and votes carry `steady_ns`, the time since the last slowdown. Before that, half speed is assumed. The field follows the anchor, so
  the layout that 0.2.0 shares is unchanged, and its absence asserts nothing.
- An anchor of another term corrects nothing, and neither does one above the upper bound. So that a pause just after an election is not
  lost, a notice without a bound corrects the next one, and a paused candidate repeats a ballot whose votes it cannot correct.
- A vote carries the possible lag of its anchor, within which the other voters' anchors raise it.

Assuming half speed always would need no field, but loses the part of each pause in which the leader still runs.

**Cost.** 8 bytes in a notice and 24 in a vote. Each election loses the delay of the fastest notice, as in 0.2.0. Before, only the first did.

**What remains.** A member keeps its old anchor until the new leader answers its first report. If that leader commits a hold and fails
sooner, the next election can regain the delay that the previous one lost. The member sees a notice that is 1 s behind its anchor in both of these:

1. The election lost 1 s, and the notice took no time. The member must adopt it.
2. The election lost nothing and came 1 s earlier, and each later frame took 1 s. Adopting it [loses that time](bug-log-time-loses-pause.md).

It acts as in the second, because a pause has no bound, while the step is at most one frame's delay and only returns to the earlier offset.

**Tests.** `LogTimeScenario.FollowerOnASlowLinkLearnsOfASlowdownBelowItsDelay`. In `ClockDelayTest`: `MissedSlowdownWithinTheBallotAgeIsNotUndone`,
`VoteWithoutBoundsAllowsForASlowdown`, `AnchorOfAnEarlierTermDoesNotRaiseANotice`, `AnchorAboveTheUpperBoundDoesNotRaiseANotice`,
`ExactAnchorOfAVoterCorrectsALateOneFromASlowLink` and `KnownIssueAnchorOfAnEarlierTermStaysUntilANoticeHasABound`.
