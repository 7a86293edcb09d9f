# A leader with a late snapshot refuses commands before it transfers leadership

**Seen.** One run of five replicas with 200 million holds had a change of leader of 0.5 ms and 1,016 misses, and kept no logs.

**Cause.** 1,016 commands are 3.4 ms of the peak, less than one heartbeat interval. A leader writes more and smaller batches than its followers, so its log fills first when all saves are late. Admission refuses
from the moment that it is full, and only the next timer starts the transfer. With 30 million holds and logs of 640 or 768 MiB, three runs had 1, 2 and 2 such transfers, and 771, 2,564 and 3,267 refusals, all `log_full`.
That the original run had this cause is an inference from the same signature.

**Not fixed.** Three earlier transfers were tried:

| Option | Outcome |
|---|---|
| When 1/64 of the log remains for commands (dd016a7b, removed by 17111b28) | No refusal with 768 MiB. With 640 MiB, 94,000 and 154,000: leadership returned to replicas that were almost full, and each may transfer only once in 2 s. |
| The same, but not to a follower that is almost full too | 0, 31,000 and 119,000 with 640 MiB. |
| When 1/1,024 remains, without waiting for the timer | If all logs fill together, the followers still report space, so the leader transfers needlessly. Two of `DiskErrorScenario`'s tests show that. |

A log that the saves cannot keep up with is too small, and the refusals of 5 ms are immediate and typed.
