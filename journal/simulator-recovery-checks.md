# The simulator's recovery checks were looser than in 0.2.0

**Found by.** A model's review of the tests that the [recovery rules](recovery-rules.md) had changed. A second review counted the
runs' outcomes, and found that the first repair checked less than this file said.

| Loosened | Now | Why not as in 0.2.0 |
|---|---|---|
| A run ended unchecked if more than a minority might have lost data. | It must recover, unless no majority is intact and the replicas with that membership report why they wait. If no undamaged log has all commits, every running replica must report why, and an undamaged voter's membership may have an intact majority only if it reports `removed`. | 0.2.0 had no such runs. |
| A wait for the operator ended the check with an unreachable minority, and any node's membership could justify it. | Only undamaged replicas' memberships count. Half of these runs take the advised step, and must then serve without the minority, or refuse as in the first row, or because a new cluster lacks a founder. The others reconnect it. | Q + 1 undamaged voters need an operator if a voter is absent and fewer than Q have not moved. |
| One fault excused all later changes of a replica's location id. | It excuses them until the replica is verified. All voters, if more than Q or fixed, must recover alone. | 0.2.0 had no location ids. |
| The operator emptied all old disks before a permission. | Old disks stay, and get no permission. If moves block recovery, a returned replica is first started where it last ran, unless it got an empty or formatted disk since. If they still do, it is emptied before `--previous-hosts-erased`. A bare majority is allowed with exactly Q undamaged voters. For `first_election`, an earlier permission is repeated if a voter is absent or damaged. | These are the runbook's steps, except that the injector does not track whether the last host's disk is current, and so empties that too. |
| Several old disks were emptied after a timeout. | Each voter must be repaired. | 0.2.0 had no such runs. |
| An unreadable block or a corrupt segment header counted against the bound after the repair. | A header no longer prevents other losses. Half of the runs make blocks readable after the repair, as 0.2.0 did. | The other half tests blocks that stay unreadable. |
| 4 KiB blocks no longer doubled the segments. | Half of those runs double them. | The others fill the log sooner. |

A move with the disk counted as a data loss in 0.2.0. It no longer does, so any number of replicas move, and the runs
below 3,000,000 can need `--previous-hosts-erased`. They may only if more than a minority has moved, is damaged or is absent.
Of the 3,000 such seeds in the next table, 277 use that option and 10 empty a disk. The operator of 0.2.0's runs did neither.
So the `RandomRun.BoundedMoves` tests keep 0.2.0's bound, and must recover with neither. An independent model reviewer proposed them,
and chose their 1,100 seeds before running any. Of 7,000 seeds, 800925 failed: a moved replica's record was not yet known to be
committed when another replica lost its disk and all hosts rebooted. The cluster waited with `moved_replica`, which is the
recovery rules' cost for an incomplete move, and lost nothing.

| Of the first 1,000 seeds of each range | Before | After |
|---|---|---|
| No recovery check, below 3,000,000 | 0 of 3,000 | 0 |
| No recovery check, from 3,000,000 on | 96 | 0; 90 end in a checked refusal |
| The operator empties a disk | 40 of 4,000 | 24 |

**The second review.** If no undamaged log had all commits, a refusal needed only the absence of a leader. That was so in 31 of the 90,
and they pass the stricter check. The operator tried the last host only if the first blocked node reported `returned_replica`, and
any further data loss made it forget that host. So 26 seeds emptied a disk, 11 of them with a known last host that was never tried.
Below 3,000,000, 282 seeds used `--previous-hosts-erased` and 12 emptied a disk. A first version of the stricter check failed
seed 3002910 falsely: two of three voters were damaged, and removed replicas formed majorities of their outdated memberships.

The advised step with an unreachable minority ends in service in only 140 of the 479 runs that take it. 314 refuse without an intact
majority among the reachable voters, and 25 are new clusters that lack a founder. The minority is drawn regardless of which replicas
have lost data, so these runs cannot be required to serve. They must recover once it is reconnected.

**`count_unrecorded_incarnation`.** A new incarnation starts a new round within a quarter of the election timeout, and a recovery set
now waits for the longer recovery timeout. So that mutation alone no longer fails
`DeposedLeaderCompletesNoRoundWithSuccessiveRollbacks`. A full ring postpones the new round, and with it the mutation alone loses
a commit: `DeposedLeaderWithAFullRingCompletesNoRoundWithSuccessiveRollbacks`.

That scenario needs a log with a block for each no-op that fits in the ring. With a smaller one, 328 uncommitted rounds filled a
follower's log, and it could not truncate them for the next leader, because its writer waited for space. That is
[not fixed](bugs/consensus/uncommitted-no-ops-fill-log.md).

**Retention.** `RetentionScenario` requires no `IndexNotRetained` for 4 s, and the expected failure that it replaced required 8 s.
The limit of 5 s [remains](bugs/streams/false-not-retained.md), so that expected failure is restored.

The stricter runs found [a corrupt header that outlasted a verification](bugs/storage/corrupt-header-outlasts-verification.md) and
[an unsynced host record](bugs/identity/unsynced-host-record.md). One failure was the injector's: it ignored the log of a stopped node, and so
took a returned replica for repaired.

**A false failure.** Seed 3102350 drew its unreachable minority while every node was starting, and so from the three founders. Two of
them had been removed, and it drew the only voter. The check then required the removed replicas to serve. The wait after the advised
step now also ends if an unreachable replica leads as the only voter. Drawing from the true membership would change other seeds.

**Two checks that trusted too much.** The recovery checks count no replica that reports `removed` toward a majority, so a false report excused
a refusal. The History now requires a committed membership without that replica. The check of a loaded snapshot's padding had become an
8-bit sum, which missed exchanged rows and one corruption in 256. It now compares a 64-bit checksum of the rows and their indexes with
the one that the apply of the same command gave.
