# A leader with a late snapshot refuses commands before it transfers leadership

**Seen.** One run of five replicas with 200 million holds had a change of leader of 0.5 ms and 1,016 misses, and kept no logs.

**Cause.** 1,016 commands are 3.4 ms of the peak, less than one heartbeat interval. A leader writes more and smaller batches than its followers, so its log fills first when all saves are late. Admission refuses
from the moment that it is full, and only the next timer starts the transfer. With 30 million holds and logs of 640 or 768 MiB, three runs had 1, 2 and 2 such transfers, and 771, 2,564 and 3,267 refusals, all `log_full`.
That the original run had this cause is an inference from the same signature.

**Failed attempts.** Three earlier transfers were tried:

| Option | Outcome |
|---|---|
| When 1/64 of the log remains for commands (dd016a7b, removed by 17111b28) | No refusal with 768 MiB. With 640 MiB, 94,000 and 154,000: leadership returned to replicas that were almost full, and each may transfer only once in 2 s. |
| The same, but not to a follower that is almost full too | 0, 31,000 and 119,000 with 640 MiB. |
| When 1/1,024 remains, without waiting for the timer | If all logs fill together, the followers still report space, so the leader transfers needlessly. Two of `DiskErrorScenario`'s tests show that. |

**Fix.** The transfer stays where it was, and the refusals move: for three timers after its log becomes full, a leader admits commands into an eighth of its reserve. By then it transfers and answers `not_leader`, which clients retry.
Unlike the attempts above, that takes no space from the log and changes no choice of a leader. If all logs are full, commands are refused as before. The runs with 30 million holds were not repeated.

**Cost.** A leader with a full log keeps 7/64 of it for elections instead of 8/64.

**Test.** `ProgressScenario.LeaderWithALateSnapshotTransfersWithoutARefusal`.

**Related, not changed.** A save begins again if its queue of before-images overflows. Refusing commands instead was rejected on paper: a starved background thread would then stop authorizations, and a follower cannot refuse what is committed.
