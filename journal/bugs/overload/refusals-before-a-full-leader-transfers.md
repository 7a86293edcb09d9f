# A leader with a late snapshot refused commands before it transferred leadership

**Seen.** One run of five replicas with 200 million holds had a change of leader of 0.5 ms and 1,016 misses, and kept no logs.

**Cause.** 1,016 commands are 3.4 ms of the peak, less than one heartbeat interval. A leader writes more and smaller batches than its followers, so its log fills first when all saves are late. Admission refused
from the moment that it was full, and only the next timer started the transfer. With 30 million holds and logs of 640 MiB, one run had two such transfers and 3,267 refusals, all `log_full`.
That the original run had this cause is an inference from the same signature.

**Fix.** The transfer starts when 1/64 of the log remains for commands. A save on schedule ends with 1/24 left. Followers report only whether their logs are full, so the target may be nearly as full.

**Test.** `ProgressScenario.LeaderWithALateSnapshotTransfersLeadershipBeforeItsLogRefusesACommand`.
