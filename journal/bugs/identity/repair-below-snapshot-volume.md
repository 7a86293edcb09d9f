# Replicas repaired themselves below unmounted snapshot volumes

**Found by.** An independent model tester of disk faults, on 0.4.0.

**Symptom.** Each replica in turn started without its snapshot volume, and created snapshots on the root filesystem. When the volumes returned, all were damaged.

**Cause.** Only the data directory's location was recorded and checked.

**Fix.** The snapshot directory's location is recorded too, and every repair checks it by the same rules. An undamaged start may still change the location, as after a move of the files. So a
leftover copy below the mount point is accepted for as long as the log continues it.

**Cost.** A replica with an empty separate snapshot directory, and no record of this version, needs `format --join`.

**Tests.** `DirectoryRecordFileTest.SnapshotsAreRepairedOnANewDiskButNotBelowItsMountPoint`, `DirectoryCheckTest.MissingSnapshotVolumeIsDamageBeforeTheLogWraps`.
