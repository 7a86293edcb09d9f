# `status` gave false reasons for a missing leader

**Found by.** An independent model tester of recovery. A temporary check in the simulator reproduced the first in one of 2,500 seeds.

| Symptom | Cause | Fix |
|---|---|---|
| `returned_replica`, although no replica had moved | A replica compared a peer's incarnation id with the record in its own log. After a restart that log can be outdated, and after a leader's failure the peer's last header can be. | It reports `later_log` if a member knows one, and `election` until it hears that peer again. The same holds for `moved_replica`. |
| "Fewer than a majority are reachable and undamaged", although all answered | A voter with a stalled disk cannot vote, and the text omitted that cause. | The explanation has it, and names those replicas. |

**Cost.** None. Elections do not use the reason.

**Tests.** `RejoinTest.VoterWithALaterLogIsNotReportedAsReturned` and `VoterThatWasLastHeardBeforeItsRecordIsNotReportedAsReturned`,
`RecoveryAdviceTest.StalledDiskIsNamedAsACauseOfAMissingMajority`.
