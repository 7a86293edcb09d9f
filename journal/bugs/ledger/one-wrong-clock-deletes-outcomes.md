# One slow clock and one absent voter deleted recent outcomes

Found by an independent model tester of the card ledger. While log time lagged, a follower's restart made new messages `id_too_new`, and the
reversal of a post that was 8 s old `id_too_old`.

**Cause.** The leader logged the time that a majority of wall clocks had reached, and counted a missing report as the lowest clock. With one slow
clock, that was a lag of 0, which put every recent outcome outside both windows.

**Fix.** The logged lag is clamped between what a majority has reached and what a majority has not passed. A missing report only widens that range.
It changes no result of a logged entry, so it needs no version.

**Cost.** While a voter is absent and another clock is wrong, the lag does not follow the drift correction of 43 s a day.

**Tests.** `OriginTimeScenario.SlowClockAndAbsentVoterDoNotLowerTheLag` and `FastClockAndAbsentVoterDoNotRaiseTheLag`.
