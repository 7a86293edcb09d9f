# Logs that filled together sometimes caused a transfer

**Found by.** `DiskErrorScenario.FullSnapshotVolumesCauseBusyRepliesAndNoExit`, after an unrelated change had shifted its schedule. Without that change, 4 of 40 seeds showed it.

**Symptom.** The leader transferred leadership to a follower whose log was as full as its own.

**Cause.** The leader's timer fired after its log had filled, and before the followers had reported the same.

**Fix.** A full log causes a transfer at the second timer.

**Cost.** One heartbeat interval, in which [commands are still admitted](../overload/refusals-before-a-full-leader-transfers.md).

**Test.** `DiskErrorScenario.LogsThatFillTogetherCauseNoTransfer`.
