# On a slow link, an election undid a slowdown

Found by an independent model tester of log time. It was a regression of the [fix for lost pauses](log-time-loses-pause.md).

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

**What remains.** A replica that misses a whole slowdown, smaller than the delay of its report or vote request, cannot tell it from a late
frame. An election before its next notice with a narrow bound undoes that slowdown. Excluding this needs a slowdown count in the anchor,
whose layout 0.2.0 shares.

A second model tester showed that the fix has a regression, which stayed open in 0.3.0. An anchor with a wide bound now ranks as an exact one. With one
follower behind 700 to 900 ms of delay, elections moved log time 0.7 s back after its reboot (6 of 18), and 0.8 s ahead after a slowdown that
it had missed (17 of 18). The fix stays, because these errors are bounded by the link's delay and the original one was not.

**Since 0.4.0** these rules are gone, and [every anchor is a lower bound](../../log-time.md#every-anchor-a-lower-bound).

**Tests.** `LogTimeScenario.ElectionOnSlowLinksDoesNotUndoASlowdown` and `ClockDelayTest.PausedCandidateThatMissedASlowdownDoesNotUndoIt`.
