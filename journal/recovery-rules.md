# The rules of the recovery quorum

## Problem

Independent model testers of 0.2.0 lost acknowledged commands in eleven ways, with one or two old disks, a return to a
previous host or a repeated `format`. The argument for the recovery quorum assumed a fixed membership, and each
exemption that had been added for availability was a hole. Patching them one by one left others open in a model of the
protocol. The simulator had missed all of them: it had only odd voter counts, never shrank a cluster, and never had two
old disks.

## Rules

[docs/consensus.md](../docs/internals/consensus.md#recovery-sets) states the result. With all six rules, none of 14,500,000 seeds
of the model failed. Each has a mutation that the simulator's random runs detect.

| | Rule | Mutation |
|---|---|---|
| 1 | One or two voters are exempt only if their membership is fixed. | `exempt_small_membership` |
| 2 | A formatted directory joins only a first election, which needs all founders. | `formatted_replica_votes` |
| 3 | A permission covers only the process that received it. | `share_permission` |
| 4 | A moved replica does not count toward the majority in a set that lacks a voter. | `count_moved_replica` |
| 5 | A set of Q + 1 waits for later logs. | `skip_wait_for_later_logs` |
| 6 | Every member has an incarnation record. | `omit_incarnation_records` |

Rejected: asking every configured replica in each election after a restart depends on a `cluster.toml` that is rolled
back with the disk, and cannot replace rule 4, because a stale leader and two returned hosts commit without an election
(28 of 1,000,000 seeds of the model). Repairing the exemption for two voters needed more special cases, and still left one voter.

The exception in rule 4 came later. After at most f returns, a majority without the new records needs an absent voter.
With it, none of 2,400,000 seeds of the model failed.

The median failover of a running cluster did not change measurably, because a verified majority uses none of the rules.

## What no protocol can decide

In each row, the replicas that can communicate have the same disks, markers and messages in both histories.

| Safe history | History that loses commands | Decision |
|---|---|---|
| One or two voters reboot. | The cluster grew, and the volumes of its first voters are old or belong to removed replicas. | Both wait, unless growth is forbidden. |
| A single founder's host reboots between `format` and the first start. | The cluster ran and grew, and the host returned to an image that was made after `format`. | Both wait. Three founders are Q + 1, and start. |
| A new cluster starts. | All founders lose their data and records, and are formatted again. | Outside the bound. |
| A host reboots. | The directory moves to a host with the same machine id and `marker_directory`, and later returns. | Outside the bound, if fewer than Q others stored the move. |
| A host without a stable machine id reboots. | Its volume is cloned to another such host with the same name, or to another container, and later returns. | The same. Treating it as a move would need an operator after each reboot of such a cluster. The directory's inode still reveals a copy of the files. |
| Replicas 2 and 3 restart during an upgrade. | Replica 3 moved and returned, and replica 2 never stored its record. | Covered once all members are upgraded and hold all records, and removed replicas are stopped. |
| Voters {1, 2, 3} reboot. | The cluster grew without replica 3, disks 1 and 2 are old, and no later voter is heard. | A replica that is cut off from the current leader and [all its followers](bugs/identity/followers-silent-to-old-disks.md) counts as unreachable. |
| Voters {1, 2, 3} reboot. | All three were removed, two have old disks, none has a record of it, and no member can [tell them](bugs/membership/removed-replicas-elect-leader.md). | The same. |
| A voter with a stalled disk has an uncommitted entry. | The entry is committed, and its two other copies were on disks that are now old. | Both wait, because that voter is reachable. |
| A voter that reaches only Q voters has an uncommitted entry. | The entry is committed, and its two other copies were on disks that are now old. | It counts as unreachable, because Q + 1 connected voters are promised service. |

### Two limits of the fault bound

**An old replica that is also cut off counts twice.** Seven voters tolerate f = 3.

1. Voters {1, 2, 3} lose power, and start again with current disks. They are Q + 1, and are promised service.
2. Replica 3 was down while 4 to 7 were added. Replicas 1 and 2 start with disks and configurations from before that, and no message
   passes between {1, 2, 3} and the others. Counted once each, only three replicas are old or unreachable.

Replicas 1 to 3 cannot tell the two apart, so they elect a leader in both, and the second must be outside the bound.

**Q + 1 undamaged replicas need an operator if a voter is absent and fewer than Q have not moved.** Of five voters, the
leader 5 is paused, and 3 and 4 move to new hosts. Suppose that {1, 2, 3, 4} then committed a command without an operator.

1. None of that happened. Replicas 3 and 4 were down, and restart on their hosts. With 5 they are Q verified replicas, and are
   promised service without 1 and 2.
2. It happened, and 3 and 4 restart on their previous hosts, whose disks and markers still match. Frames from 1 and 2 have not
   arrived yet. Two old disks are within the bound.

Replicas 3 to 5 cannot tell the two apart, so 5 overwrites the command. They could only wait for the absent voters after every process
restart, which would stop commits for `recovery_timeout_ms` in ordinary operation. So {1, 2, 3, 4} must not commit, unless the operator
excludes the return. With all five in the set, replica 5 holds the records, so no operator is needed.

## The simulator

Seeds from 3,000,000 on draw 1 to 8 voters and the faults that [docs/testing.md](../docs/internals/testing.md) lists. The injector
does not know which requested changes have committed, so it applies the fault bound to the fewest voters that they may leave.

Three earlier changes had made the simulator milder, and are undone for all seeds. Membership steps no longer wait for
each other's acknowledgement. Segments are no longer doubled for 4 KiB blocks. An unreadable block stays after a repair:
since it can make a later start damaged, its replica counts toward the minority that may lose data until it is overwritten.

Two mutations at first failed no seed of 1,000.

- Without rule 2, rule 4 still refuses: a formatted directory has a new location id. The loss needs a truthful
  `--previous-hosts-erased` as well, which that fault now sends half of the time.
- The fault for several old disks had cut the spare replicas off, so the cluster never grew. It also seldom had room
  within the bound, and now opens 30% of the runs.

The new runs found two more problems. A candidate that ignored responses after a pause could wait for its recovery set
forever. And a voter whose own removal was uncommitted needed a permission, while `status` said that an election was in progress.
