# Log time was behind after a reboot of all hosts

An independent model tester of recorded histories saw log time 0.2 to 1.2 s behind on a heavily loaded machine.

**Symptom.** With 200 ms of delay between three rebooted replicas, log time started 0.2 s behind in 5 of 5 runs. If the first leader
then failed, it was 0.4 s behind. Open holds expire late by as much, and slewing needs 33 minutes for each second.

**Cause.** A candidate took the wall clock in a vote as read on arrival, so the vote's delay was lost. And a member without an anchor
accepts a notice of unknown delay, from which the next leader continued as if it were exact.

**Fix.** The age of the ballot bounds a vote's delay, and within that bound the candidate's own wall clock decides. A clock more than
250 ms beyond the bound is ignored. If the best anchor has an unknown delay, it is a lower bound, and a majority's wall clocks raise it.

**Cost.** In those two elections, wrong clocks can add the age of the ballot, or 5 s. A larger difference from an anchor of unknown
delay is not adopted, because an early expiry cannot be undone. It raises the clock alert instead.

**Tests.** `LogTimeScenario.DelayedVotesAfterARebootDoNotMoveLogTime` and `DelayedFirstNoticeAfterARebootDoesNotMoveLogTime`.
