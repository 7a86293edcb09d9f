# A damaged start writes nothing

## The problem

Recovery treated "the files are not there" as "the data is gone", and cleaned up at once. An outside test of 0.1.2
started five replicas once without their snapshot volume: each found a log that no snapshot reached, flagged itself,
and freed every segment. With the volume back all five stayed damaged, and a restore gave 69,550 of 80,000 deposits.
Without the data volume the snapshots were erased instead, and the empty mount point overwrote the marker.

The fault model assumed independent disks. A mount or a configuration key fails on all hosts together.

## Options

| When may the repair begin? | Result |
|---|---|
| Never; exit, and let the operator confirm | Safe, but every lost disk and every corruption would need an operator. Not built. |
| On any append from a verified leader | The first plan. A leader stays verified, and sends heartbeats, after its followers have restarted on the wrong directories. In `VerifiedLeaderWithoutAQuorumStartsNoRepair` three of five hear such a leader, and would all free their logs. |
| Once a rejoin round for this start is committed | Chosen. A quorum that excludes the damaged replicas then holds every earlier commit. Appends already carry the round's index and the recipient's incarnation id, so a 0.1.2 leader works too. |

A read-only replica still answers requests, with refusals: the leader needs its incarnation id to start the round, and
candidates drop it from the recovery set at once instead of after a timeout.

An observer has no leader. Its copy can be the last one after a lost site, so it waits for a source whose staleness
shows a live leader. Its damaged flag is always set, so for it only evidence on disk counts.

The cost: a new member creates its segments after it was added, not before.

## What went wrong on the way

- The first version asked the local log whether the leader's incarnation was superseded. A damaged replica's log is
  old, and names an earlier incarnation of the leader, so it waited forever: 20 of 237 random seeds. It now takes the
  state from the leader's header; the committed round is the proof.
- `format` cleared a separate snapshot directory, and `flatlog cluster` formatted a cluster whose data directories were
  all absent. Both are the same fault, and both now refuse.
- The scenario for a repair that is interrupted by a reboot fed the replica entries while no round could commit. That
  state no longer exists, so the scenario interrupts a slow repair instead.

## What remains

If replicas are rebuilt on their mount points one after another, the volumes become old disks. Markers detect that.
If all hosts then reboot at once onto the volumes, nothing reachable records the newer log, and the cluster resumes from
the old one. The newer files are intact under the mounts. The systemd unit prevents the first step by requiring its mounts.

## Read errors and full disks

An unreadable block is read as zeros, so that the existing checksums and repairs apply. A failed read is repeated block
by block, because one bad block beyond the end of the log would otherwise cut off the valid batches in the same
128 KiB. Without a marker, an unreadable last batch would pass as a torn tail, so that one case is checked separately.

For `ENOSPC`, reserving the snapshot space was rejected: a user's state machine has no known maximum size, and the
ledger's would be paid in full from the first day. Serving until the log is full needs no estimate. Only the header's
block is allocated in advance, because an install cannot be abandoned once it is granted.

## Tests of the syncs

With every sync removed, the suite of 0.1.2 passed, because the simulated disk replaces exactly that code. The linker
now routes the kernel requests of `disk_test` through a recorder. Each of 14 removals failed a test: `RWF_DSYNC` and the
final sync in each of the three back ends, the file sync, three directory syncs, and the syncs of archives, the
configuration and certificates. Of eight removals in `src/storage`, the crash tests missed four. Three now have tests.
The fourth, the sync of the metadata file at startup, is followed by a synced write to that file before anything depends on it.

## A volume that returns after a rebuild

If each replica in turn starts without its volume and is rebuilt below the mount point, a reboot of all hosts mounts the
old volumes, and the cluster resumes from the old log. Nothing that a replica can read then differs from an ordinary
reboot, so the first step must be refused. A volume that returns at boot is normally in `/etc/fstab`, and no directory is
now opened for writing below a listed mount point that is not mounted. Volumes that something else mounts still depend on
`RequiresMountsFor`.

The archiver holds the lost entries, but it waited silently while the log was shorter than its archive, and kept reporting
itself as current. It now fails, as does a C++ subscriber, if most nodes' logs do not continue its last entry.
