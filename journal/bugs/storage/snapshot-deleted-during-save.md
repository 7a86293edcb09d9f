# Snapshots that were deleted during a save were neither reported nor copied back

**Found by.** An independent model tester of disk faults, on 0.4.0.

**Symptom.** The snapshot files of all three voters were deleted during a slow save. Commands were acknowledged, `status` showed nothing, and after a restart no copy of the state existed.

**Cause.** The periodic check was postponed until the end of a save, because each check of a corrupt file requests another snapshot.

**Fix.** The check always runs, and requests no snapshot while one is being written. For the copy, the save pauses between two chunks, and then continues in the restored file. Aborting it was
rejected: a save can take minutes, and the log may be nearly full. A clean stop also copies back what was deleted in its last second.

**Cost.** The check each second now also runs during saves.

**Tests.** `FilesDuringSaveScenario`, `ScrubTest.CheckDuringASaveRequestsNoFurtherSave`, `DirectoryCheckTest.StopRestoresADeletedSnapshot`.
