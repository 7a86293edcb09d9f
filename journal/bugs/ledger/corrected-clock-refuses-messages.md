# An hour after a clock error was corrected, new messages got `id_too_old`

A listed limit, which an independent model tester reproduced. Replicas and a gateway were an hour ahead for 10 s. When the true time reached those
10 s, every new message was refused for good.

**Cause.** The correction left their outcomes in the future. They blocked the queue of outcomes, so they were deleted, and a deleted outcome's origin time must stay refused.

**Fix.** In version 4 such an outcome moves to a second queue in the same table and index. It is deleted when log time has passed it, or when the next
message could lack space. An entry takes at most two records, and each sweep deletes two, so deferred outcomes never take a new message's space.

| Other option | Why not |
|---|---|
| A command that clears the range | It permits a second application. |
| Keep them among the holds, with the origin time as the deadline | They could not be found for deletion when the table fills. |
| Delete them once half of the records are used | Built first. A table that is sized for its load is often fuller, so the bug remained there. |
| Keep them on disk | A lookup would block the hot path. |

**Cost.** 320 KB per table. During any long lag the table fills, which enlarges snapshots. Deferred outcomes do not count as used in `status`.

**Remains.** If the table fills before they leave the window, origin times of the error are refused as before. Keeping the outcomes would then refuse new messages with `ids_full` instead.

**Tests.** `Version4Test.OriginTimeOfCorrectedClocksIsAcceptedLaterAndAppliesNothingTwice`, `…AfterTheTableWasNearlyFull`, `DeferredOutcomesTakeNoSpaceFromNewMessages`, and `CardPropertyTest`.
