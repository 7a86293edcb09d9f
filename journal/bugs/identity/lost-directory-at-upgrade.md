# A replica that last ran 0.3.0 was not rebuilt after losing its directory

**Found by.** An independent model tester of disk faults, on 0.4.0.

**Symptom.** It exited at each start until `format --join`.

**Cause.** A rebuild needed the location record, which 0.3.0 does not write.

**Fix.** The hash of the mount point in the record of 0.3.0 counts instead, unless that mount is a bind mount, which looks the same without its volume.

**Cost.** None.

**Tests.** `DirectoryRecordFileTest.MountPointOfVersion03AllowsARebuildUnlessItIsABindMount`.
