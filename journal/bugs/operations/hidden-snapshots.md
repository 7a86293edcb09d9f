# Snapshots were saved below a missing mount point

**Found by.** An independent model tester of durability. The runbook described the behavior.

**Symptom.** All hosts booted without their snapshot volumes and served until the log had wrapped. With the volumes
back, all were damaged, and 50,000 deposits were only in the hidden files.

**Cause.** A log that had not wrapped needed no snapshot, so recovery found no damage and created new snapshot files.

**Fix.** Every release creates both snapshot files before the metadata file. A directory with metadata and neither of
them is therefore damaged, and writes nothing without a leader.

**Cost.** After a change of `snapshot_directory`, move the two files even if they are empty.

**Tests.** `DirectoryCheckTest.MissingSnapshotVolumeIsDamageBeforeTheLogWraps`.
