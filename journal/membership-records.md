# Membership records

**Problem.** Voter 3 of {1, 2, 3} is down while the voters become {4, ..., 8}. Later 1 and 2 start on disks from before the
changes, 3 starts too, and no member reaches them. They elect a second leader, and a client that finds it loses commands.
The [first fix](bugs/membership/removed-replicas-elect-leader.md) tells removed replicas of their removal, so it needs a link to a member, or
a replica that was still running when its removal committed. A simulator scenario with a partition and without that luck
broke a safety property of the history checker (`KnownIssueOldDisksWithOldStateDirectoriesCommitConflictingEntries`).

**A wrong conclusion.** The first fix said that no replica can decide this, because disks and messages equal those of an
ordinary reboot. That holds only for what is on the data volume. Replicas 1 and 2 took part in the later changes, and have a
state directory that a rollback of the volume does not touch.

## Options

| Option | Result |
|---|---|
| Log each removed replica's confirmation of its `.removed` file. Refuse a removal that leaves a majority of some earlier membership unconfirmed, unless the operator says that it is erased. | Not built. A dead replica never confirms, so the second replacement of one in a cluster of three would need the flag, and safety would rest on the operator's word. A live replica confirms only after the commit, so the check before it proves nothing. It needs a new entry format, and all earlier memberships in snapshots. |
| The same, but the replica writes its file before the removal is appended | Not built. If the leader then fails, a voter has left for good without having been removed. With two voters, that stops the cluster. |
| Write each membership entry to the state directory before acknowledging it | Not built. Every commit would wait for that disk during a change, and a truncated entry would leave a record that no log satisfies. |
| Record the committed membership, and treat a disk behind the record as damaged | Not built. That replica could no longer vote, so the cluster would survive one reboot fewer than before. |
| **Record the committed membership, and vote only for logs that contain it** | Chosen. |

## Design

Each replica saves the rank of the last membership that it knows to be committed, and the id of a committed entry at or after it.
It refuses a candidate whose log is earlier than that entry, and reports a later log, which blocks every recovery set that
includes it. Every legitimate leader has the entry, so the rule refuses none.

The leader changes the voters only after a majority of them has recorded the current membership. That majority overlaps every
majority of the previous voters. So once a further change exists, the previous voters can elect nobody without it, however many
of their disks are old. Only the last two sets of voters remain, and they have at most one removed replica. A dead replica need not confirm
anything: its survivors do.

- The entry must be of the recorder's current term. A log can be later than a committed entry of an earlier term without containing it.
- The rank is computed from the membership's content, so neither the log nor snapshots change. Observers and subscribers see nothing new.
- The founding membership is not recorded. A cluster that never changes has no file, and a deliberate rollback of all its disks works as before.
- A voter of 0.3.0 counts as having recorded, so that a member can be replaced during an upgrade. Each replica records the current
  membership at its first start of this version.

**Cost.** One small file write per change and replica, off the hot path. A change that directly follows another waits for those
writes, and for good if a majority's state directories are read-only. After a rollback of all disks to before a change, the operator must
delete the files.

**What no design can tell apart.** In one history, {1, 2, 3} reboot and nobody else answers. In the other, they were removed, two of them
lost the later changes from their state directories too, as by a rollback of the whole hosts or a copy of old disks to
new ones, and they exchange no message with a member. Every stored byte and every message is equal, and the first must elect a leader. The same holds for replicas that
were removed before they ran this version.

**Why clients cannot close that gap.** A review proposed a minimum membership rank in the clients' configuration. It was not built. A client's file can have the new rank only if it is
edited after the removal, and that edit can as well delete the removed replicas' tables, after which the client never contacts them. A file from before the removal has the old rank, which the
second leader satisfies. The tables of the new members prove nothing either, since they are added before the change. Short-lived voter certificates only bound the time, and stop a healthy
cluster when a renewal is missed; a revocation ends the access at once.

**Tests.** `MembershipRecordTest`, `RemovedReplicaScenario.OldDisksThatReachNoMemberElectNoLeader` and
`MemberWithADiskFromBeforeAChangeHelpsToRecover`, and `RemovedReplicaTest`. Every third random run keeps records. The other runs and scenarios
keep none, so that the records hide no failure of the other recovery rules.
