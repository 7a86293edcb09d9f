# A follower's restart cancelled a slowdown of log time

Found by an independent model tester of the core.

**Symptom.** Log time and one of three wall clocks were 1 h ahead. During the slowdown, a follower with a correct clock stopped for 1 s.
Log time then ran at full speed, still 1 h ahead.

**Cause.** The remaining slowdown was limited to the lead that a majority of reports confirmed. A missing report lowers that value.

**Fix.** It is limited to the lead over the time that a majority has reached, which a missing report can only raise. With all reports
of an odd number of voters, both are equal. Cost: while the reports disagree, a slowdown can run for its whole initial amount.

**Test.** `LogTimeScenario.MissingReportDoesNotShortenASlowdown`.

A second tester found that `admin adopt-wall-clocks` in that state ended the slowdown, and reported that log time had reached the wall clocks.
It is now refused, until the voter runs or the wrong clock is corrected: `AdoptionIsRefusedIfItDependsOnAMissingReport`.
