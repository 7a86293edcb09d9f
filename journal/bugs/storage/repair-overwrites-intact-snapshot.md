# The repair of a corrupt snapshot overwrote the only intact one

**Found by.** An independent model tester who followed up earlier leads, on 0.4.0.

**Symptom.** The scrub found a flipped bit in a sole voter's newest snapshot. A restart during the repair left no usable snapshot, and the node never served again.

**Cause.** Every writer took the slot beside the newest snapshot, even if that snapshot was known to be corrupt.

**Fix.** A save or download goes into the newest slot if that has lost its header, or has failed a read and fails a second, complete one. One failure is not enough: it may be transient, and the log
after the older snapshot may be gone. The erased header makes the node report the file until the publication, so its log counts as full meanwhile.

A regular save that begins before anything has found the corruption still overwrites the older snapshot. Preventing that would take a complete read before each save.

**Cost.** One more read of a corrupt snapshot, up to the corruption.

**Tests.** `SnapshotTest.InterruptedRepairOfTheNewestSnapshotLeavesTheOlderOne`, `FinishedRepairOfTheNewestSnapshotLeavesTheOlderOne`, `TransientReadErrorDoesNotCostTheNewestSnapshot`.
