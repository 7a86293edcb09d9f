# A data directory's identity, and where a rebuild may begin

## The problems

Both were found by independent model testers of 0.3.0.

1. The directory record held a hash of the mount point's path. systemd binds a unit's `StateDirectory=` onto itself, and a container
   binds the host's mount point, so that path is a mount root with or without its volume. Three replicas that had been copied to new
   volumes resumed from the copies below them, and a balance of 1000 became 100. The `/etc/fstab` check made the same mistake.
2. A replica was rebuilt in any empty directory. If that was a missing volume's mount point, only two record files kept the returning
   volume from counting. With both lost, the cluster resumed from the old log. No design can repair that afterwards
   ([the two histories](bugs/identity/directory-record-lost.md)), so the rebuild itself has to be refused.

## Identity

| Option | Result |
|---|---|
| Remove `StateDirectory=` from the unit | Repairs only the package. |
| The filesystem's id | Misses a bind mount from the same filesystem, and XFS derives it from the device number. |
| The inode of the mount's root | Misses a symbolic link or a renamed directory that leads to an old copy. |
| The directory's inode, creation time, filesystem id and real path | Chosen. |

A different hash alone damages nothing: it only makes the start compare write generations. So the hash may include fields that change
for innocent reasons, and a record of 0.3.0 needs no code of its own. Accepting its hash of the mount point would have kept the bug for
the first start after an upgrade. The cost is that an old copy which is restored as a new directory now counts as damaged, where it
was an undetected old disk. One test of a rollback had to restore its files in place.

## Rebuilds

| Option | Result |
|---|---|
| Every rebuild needs the operator's mark | Safe, but a deleted directory or a replaced disk would no longer repair itself. |
| The same filesystem id as before | Refuses every new disk, and XFS after a renumbering. |
| The same mount point as before | Fooled by the bind mounts above. |
| The same path *within the filesystem* | Chosen. `/replica-1` on a volume is `/var/lib/flatlog/replica-1` without it, and `/replica-1` again on a new disk. `/proc/self/mountinfo` gives it through any bind mount. |

A host without a record sees the same in two histories: (1) it is new, and has one disk; (2) its image was redeployed, and its volume
is not mounted. So it needs the mark, unless the directory is itself the root of a filesystem. Accepting a filesystem at the parent
directory was rejected, because a second volume may be missing inside it. The peers could tell the histories apart if the log stored each
member's location. That needs a new entry format and a reply to a damaged replica, to save one command for each new host.

A new member first needed the mark too, which broke every script that adds one. But the leader can tell it from history (2): a learner without an
incarnation record has never counted, so no volume holds anything of it. The append request that permits the repair carries that as a flag.
A founder without a record does not qualify, because it can acknowledge entries before its first one.

A cluster on one host in the default layout needs no mark without a record. A volume there also holds `cluster.toml` and all other
replicas, so nothing can lead a rebuild without it. The exception is wrong only for a volume at `replica-N` itself whose record is
lost both before and after the rebuild.

The mark is a file in the data directory, so that `format --join` works with any user's environment and in another container. It is
removed when the location is recorded, because a volume may cover it and uncover it later. An independent model tester showed that this
is not enough: a mark that is made before the volume is mounted is never seen, and allowed a rebuild below the volume at any later start. So a mark
counts only if the file is not older than the record. A write generation in the mark would need no clock, but `format --join` may not see the record.

The same tester bound a volume's `/flatlog` onto `/srv/flatlog`, where `/srv` was a filesystem too. The path within the filesystem was equal with and
without the bind. The location therefore also covers the mount point, ignoring binds onto themselves, so that it is equal inside and outside a unit.

The replica exits instead of waiting: it holds the covered directory open, so only a restart can see the volume.

**Tests.** `DirectoryRecordFileTest`, `MountTableTest`, `UnmountedVolumeTest`, `DirectoryCheckTest.RebuildThatMayMissAVolumeWritesNothing`.
