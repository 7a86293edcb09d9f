# A stale or removed directory record made the newest directory damaged

**Found by.** An independent model tester of the directory record.

**Symptom.** No leader, although nothing was lost: after a restart on a full disk and a move to another volume; after a
rebuild during a rollback to 0.2.0; and after the configuration directory was deployed again and old volumes returned.

**Cause.** The record was assumed to describe the last run. Replacing it needed free space, 0.2.0 does not write it, and
a running node never looked at it.

**Fix.** The record is overwritten in place, and the periodic check saves it again if it differs. Each start first stores
in `metadata.start` the generation of the record that it found, which shows that the directory is newer than that record
if the save fails. Comparing metadata sequence numbers would not do: an abandoned original can have a higher one than its
copy. If an earlier version ran last, a marker that matches the directory overrides the record.

**Cost.** Two more syncs per start, and one small read per second. After a rebuild under 0.2.0 *and* a reboot, the
directory looks like a volume that returned, so the operator must delete the record.

**Tests.** `DirectoryCheckTest.DirectoryCanMoveAfterStartsThatCouldNotSaveTheRecord`,
`MarkerOverridesTheRecordOnlyAfterARunOfAnEarlierVersion` and `RunningReplicaRestoresARemovedOrRevertedRecord`.
