# A damaged replica with a smaller ring applied cancelled entries

Found by a model's review of the [proofs of commit](../streams/observer-with-smaller-ring-commits-tail.md), and shown in the simulator only.
A former leader's uncommitted burst was cancelled, and it restarted with a smaller ring. It then lost the batch that cancelled the burst.
Its next start applied cancelled commands.

**Cause.** Recovery committed what exceeded the ring, because the last process had run with that ring. That process had never read the
cancelled entries.

**Fix.** The ring is a proof only if the log reaches the position at which that process started.

**Cost.** A damaged node whose log ends inside an earlier burst that exceeds its ring needed a larger ring or an empty directory, until [a later fix](corrupt-burst-prevents-repair.md).

**Test.** `RingSizeScenario.LossOfACancellingBatchDoesNotCommitTheCancelledEntries`.
