# A snapshot download waited for a comparison that could not commit

**Found** while measuring the [comparison of states](diverged-state-enters-backup.md). A node holds a snapshot's last frame until a state record confirms it, or for 20 election timeouts. Without a majority no record commits, so
`recover`, and a follower that would complete the majority, always waited that long.

**Fix.** A node does not wait if it knows that no record can commit: it is sealed, or it leads, a commit is overdue, and no majority responds without fetching. An overdue commit alone is no such proof, since
a short stall of the disks would then release a diverged snapshot.

**Not fixed.** A follower as the source does not know the state of the other voters, and a node without a leader cannot tell an election from an outage. Both still wait.

**Cost.** An independent model tester flipped a bit in the leader's credit limit, stopped the only current follower, and started one that needed a snapshot. The stopped follower returned after 6 election timeouts.
The other two outvoted it, and a backup restored the limit 1,049,576 instead of 1,000. Before this change, that ended in a dispute and no backup, but an absence of 26 election timeouts gave the same wrong backup.
So a revert would protect only absences below 2 s by default, and extend each such outage by as much. Such a copy [no longer counts](unconfirmed-copies-enter-backups.md).
a stored flag. It was not attempted. A restart or pause of the leader's only follower released no snapshot. `KnownIssueFollowerThatCompletesTheMajorityGetsNoDivergedSnapshot` is the expected failure.

**Tests.** `StateCheckScenario.SealedVoterServesItsSnapshotAtOnce` and `FollowerThatCompletesTheMajorityGetsASnapshotAtOnce`.
