# Replicas that were rebuilt below unmounted volumes resumed from the old log

**Found by.** It was a known issue of 0.2.0, which an independent model tester of durability reproduced.

**Symptom.** Each host in turn booted without its volume and was rebuilt. When all booted with the volumes, a balance
went from 200 to 100.

**Cause.** Only the marker knew on which directory a replica last ran, and a reboot erases it. The other guard needs an
entry in `/etc/fstab`.

**Fix.** A persistent [directory record](../../../docs/internals/storage.md#directory-record-fldr) outside the volume holds a hash of
the directory's salt. It is saved before a rebuild writes anything, when the cluster is known not to need the previous
directory. A directory with another salt is damaged, so the cluster stops instead of forgetting, and resumes when the
volumes are unmounted.

A copy has the same salt, and a move to a new volume often leaves the original below the mount point. So under another
mount point, the write generation must be that of the last run. Under the same one it is not compared: it also differs
after a crash between the two saves, or a run on another host, and a rollback in place is the old disk that the recovery
protocol covers.

Only `serve` writes the record, so an upgraded cluster gets it at its first start. Recording only the mount point, and
refusing to start without it, would miss a changed key or symbolic link.

**Cost.** Two syncs per start. With a read-only configuration directory, a rebuild needs `FLATLOG_STATE_DIRECTORY`. A
record on the data volume itself, or in a container's temporary layer, protects nothing: the final state then equals
that of an ordinary reboot.

**Tests.** `DirectoryCheckTest`, `DirectoryRecordTest.VolumesThatReturnAfterARebuildOfAllReplicasAreDamaged`.
