# Damage inside a burst kept a node with a small ring from starting

Found by an independent model tester of storage. A node with a ring of 2 MiB had stored a committed burst of 4 MiB in an earlier run.
After four bytes of it were corrupted, each start exited with "restore the previous ring size", instead of repairing the node.

**Cause.** Since [an earlier fix](damaged-log-commits-cancelled-entries.md), a log that ends inside such a burst does not prove that it
was committed. The replay fails before the directory is found to be damaged.

**Fix.** A log that ends before its last start's position is known to be damaged during the replay. Such a replica now replays what fits, as an
[observer](../streams/upgraded-observer-hides-last-entries.md) already did. The omitted entries cannot be lost: a damaged replica writes nothing until
a majority of intact ones has committed its rejoin round, and `recover` reads a damaged survivor's disk, not its ring. It costs nothing.

**Tests.** In `RingSizeScenario`: `MemberWithDamageInsideAnEarlierBurstIsRepaired`, and `LossOfACancellingBatchDoesNotCommitTheCancelledEntries`, which
expected the exit, and now checks the commit index and the unchanged disk.
