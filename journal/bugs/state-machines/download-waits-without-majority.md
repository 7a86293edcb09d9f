# A snapshot download waited for a comparison that could not commit

**Found** while measuring the [comparison of states](diverged-state-enters-backup.md). A node holds a snapshot's last frame until a state record confirms it, or for 20 election timeouts. Without a majority no record commits, so
`recover`, and a follower that would complete the majority, always waited that long.

**Fix.** A node does not wait if it knows that no record can commit: it is sealed, or it leads, a commit is overdue, and no majority responds without fetching. An overdue commit alone is no such proof, since
a short stall of the disks would then release a diverged snapshot.

**Not fixed.** A follower as the source does not know the state of the other voters, and a node without a leader cannot tell an election from an outage. Both still wait.

**Tests.** `StateCheckScenario.SealedVoterServesItsSnapshotAtOnce` and `FollowerThatCompletesTheMajorityGetsASnapshotAtOnce`.
