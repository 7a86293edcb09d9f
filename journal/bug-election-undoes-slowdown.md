# On a slow link, an election undid a slowdown

Found by an independent model tester of log time. It was a regression of the [fix for lost pauses](bug-log-time-loses-pause.md).

**Symptom.** With a round trip of 110 ms and an election timeout of 100 ms, log time stepped 10 s ahead at the first election after a
slowdown of 10 s. A hold of 9 s expired after 1.1 s.

**Cause.** Followers ignored every notice whose bound exceeded the election timeout, so their anchors missed the slowdown. And
`correct_delay` allowed only for drift between two anchors, so one that had missed a slowdown raised the later one to its upper bound:
by 8 s, in a unit test with a ballot of that age.

**Fix.** A follower takes every notice that has a bound, and corrects it by its previous anchor. If either anchor has a slowdown, or the
earlier one exceeds the upper bound, the correction allows for half speed over the whole interval. A first anchor with a wide bound gets
its term from the next notice that did not wait with it, so that a voter that missed the slowdown does not outrank it.
Lowering the stored anchor to the upper bound would leave it ahead by the delay of the report.

**Cost.** A pause during a slowdown can lose the interval between two anchors.

**What remained.** A replica that missed a whole slowdown, smaller than the delay of its report or vote request, took it for a late
frame. A second model tester showed that the fix made this worse, because an anchor with a wide bound now ranked as an exact one.
[Both are fixed](bug-missed-slowdown-taken-for-delay.md).

**Tests.** `LogTimeScenario.ElectionOnSlowLinksDoesNotUndoASlowdown`, `ClockDelayTest.PausedCandidateThatMissedASlowdownDoesNotUndoIt`
and `SecondNoticeOnASlowLinkGivesTheAnchorItsTerm`.
