# A hidden, temporary or removed directory record protected nothing

**Found by.** The model that added the record.

**Symptom.** Replicas were rebuilt below unmounted volumes. When the volumes returned, with their own records or none, the
cluster resumed from the old log.

**Cause.** The only evidence of the rebuild was in a directory that the operator chooses and deploys.

**Fix.** A rebuild is also recorded in `/var/tmp`, which needs no setting or privilege. If that and the state directory are
both temporary, and the data directory is on no volume, the rebuild is refused. Refusing every rebuild that finds no earlier
record was rejected: it needs an operator for each replaced one-disk host, and misses a record that is removed afterwards.

**What cannot be fixed.** A container that keeps nothing but its volume sees the same in two histories: (1) it gets a new,
empty volume, and later all containers restart on their volumes; (2) its bind mount shows the host's empty mount point, and
later all restart with the old volumes. Refusing the first step would forbid new disks and members, and refusing the second
every full restart. The same holds on a host that has lost both records, as when `/var/tmp` is cleaned too. Compare
(1) all hosts reboot at some time T, and (2) at T the volumes are unmounted, each replica is rebuilt and serves, both records
are lost, and all hosts reboot onto the volumes. The volumes have the same bytes in both, no marker exists, and no peer knows more.
The rebuilt directories differ, but they are below the mount points, and looking there needs `CAP_SYS_ADMIN`. In (1) the cluster must
resume. A third record only adds a third file to lose.

**Since 0.4.0** the first step of history (2) is refused: an empty directory is rebuilt only where it
[cannot be a missing volume's mount point](../../directory-identity.md), or after `format --join`. That replaces the refusal above.

**Cost.** One small file and two syncs per rebuild.

**Tests.** `DirectoryCheckTest.VolumeThatReturnsWithItsOwnRecordOrNoneIsDamaged`, `DirectoryRecordTest`, `DirectoryRecordFileTest`.
