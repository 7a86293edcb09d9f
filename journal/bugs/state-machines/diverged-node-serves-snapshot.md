# A diverged node served its snapshot

Found by an independent model tester of the operator's tools, with one flipped bit in a follower's memory. `status` showed
the follower as `diverged`, but 13 of 24 backups took its snapshot and could not be restored. A rebuilt replica copied it
and diverged too, and from then on each rebuild of either copied it from the other.

**Cause.** Divergence stopped the saving of snapshots, but not their download.

**Fix.** A diverged or outvoted node answers `unreadable`, also in the middle of a download, and the consumer goes on to
the next node. Serving a snapshot that later records confirmed would not be safe: a wrong balance shows only when a command
uses it.

**Cost.** While every running node has diverged, `backup` and rebuilds get no snapshot, until one restarts with the right
executable. A fault that no result has shown yet is still copied; `flatlog admin checksum` finds it.

**Test.** `DivergenceScenario.RebuildDoesNotCopyTheSnapshotOfADivergedReplica`.
