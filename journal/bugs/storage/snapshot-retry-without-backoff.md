# A snapshot that could not be read back was rewritten without a pause

**Found by.** A model's review of the snapshotter, and reproduced in the simulator: a replica with one unreadable block wrote its snapshot
1,316 times in 3 s, and applied nothing to its second instance meanwhile.

**Fix.** The first retry is immediate, which repairs one foreign write. Later ones wait like those after a full disk: at least 1 s, and at
least as long as the attempt took.

The same review suspected that an install which races with a corrupt read saves an older snapshot. `publish_snapshot` refuses an older one, so
nothing was lost, but the attempt overwrote the previous slot and counted as the repair. `save_snapshot` now returns in that case. That
interleaving was not reproduced, and has no test.

**Test.** `DiskErrorScenario.SnapshotThatCannotBeReadBackIsRetriedWithABackoff`.
