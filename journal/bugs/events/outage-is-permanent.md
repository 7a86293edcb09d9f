# An event server could not restart, although the nodes retained its entries

**Found by.** An independent model tester of the known issues.

**Symptom.** After a stop during about half of the log, the instance exited with 3 at every start. `tail` still printed its next entry.

**Cause.** It had no snapshot of its own, and both snapshots of every node were above its last index.

**Fix.** At a stop, the instance saves its state in its directory, after it has closed its ports. A start loads that file only where it
would otherwise report a gap, so a snapshot that a majority has confirmed is still preferred.

**Rejected.** A downloaded copy of a node's snapshot needs no pause, but the entries after it are recycled about when the node replaces
it. Periodic saves would pause the events, or need the replicas' before-images and their memory.

**Cost.** The time of one snapshot at each stop, and its disk space: twice that during the save. A failed save is a warning. With a million
holds (9 MB), three stops took 0.21 to 0.27 s, against 0.17 to 0.22 s in 0.4.0. With a thousand, both took 0.21 s.

**What remained.** [An outage after a kill](outage-after-kill-is-permanent.md).

**Test.** `test_stopped_instance_continues_without_a_snapshot_of_the_cluster`.
