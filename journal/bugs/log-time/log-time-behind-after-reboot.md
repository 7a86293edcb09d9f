# Log time is behind after a reboot of all hosts

No fix is possible. An independent model tester of recorded histories saw log time 0.2 to 1.2 s behind on a heavily loaded machine.

**Symptom.** With 200 ms of delay between three rebooted replicas, log time started 0.2 s behind in 5 of 5 runs. If the first leader
then failed, it was 0.4 s behind. Open holds expire late by as much, and slewing needs 33 minutes for each second.

**Cause.** A candidate takes the wall clock in a vote as read on arrival, so the vote's delay is lost. And a member without an anchor
accepts a notice of unknown delay, from which the next leader continues as if it were exact.

**A fix that was reverted.** Within the age of the ballot, the candidate's own wall clock decided. A majority's wall clocks raised an anchor
of unknown delay by up to 5 s. An independent model tester of log time then made a 5 s hold expire after 1.1 s, with clocks 4.7 s ahead
and only a rolling reboot. It also advanced log time by 601.5 s in one outage.

**Why no rule can fix it.** Without anchors, a replica knows only wall clocks and round trips. A candidate sees the same in both of these:

1. All wall clocks are right. Its frames take no time, and the voters' take 1 s. Their clocks read 1 s behind its own, which is the true time.
2. Its own wall clock is 1 s ahead. Its frames take 1 s, and the voters' take none. Their clocks read 1 s behind its own, and are the true time.

More round trips give the same readings. A rule that loses nothing in the first lets one wrong clock expire holds 1 s early in the second.
Likewise for the followers of a leader that then fails:

1. All wall clocks are right. The leader's frames take 1 s, and theirs none.
2. Their wall clocks have stepped 1 s ahead. Their frames take 1 s, and the leader's none.

Each notice is 1 s behind their wall clocks, and a rule that adds that second expires holds early in the second history. The reverted fix did both.
An early expiry cannot be undone, while `admin adopt-wall-clocks` removes a lag at once.

**Tests.** `LogTimeScenario.KnownIssueLogTimeLosesTheDelayOfVotesAfterAReboot` and
`KnownIssueLogTimeLosesTheDelayOfTheFirstNoticeAfterAReboot`. `SecondElectionAfterARebootIgnoresTheWallClocks` fails with the reverted fix.
