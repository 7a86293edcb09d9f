# A tenth uncommitted incarnation record stops an observer of 0.2.0 at its restart

Found by a model's search for entries that stop an observer of 0.2.0, and shown on real processes. All members ran 0.3, two of three had
deleted files, a command was pending, and the third lost its marker eleven times. The observer stored the entries once they were committed.
Its next start aborted with `uncommitted_count < recent_records_.size()`. After three losses of the marker, it started.
This version starts on the same directory.

**Cause.** The leader appends a [tenth record](../consensus/pending-command-blocks-rejoin.md) if all members run 0.3, and does not ask the observers.
Recovery in 0.2.0 takes the commit index from each entry, so it counts those records as uncommitted.

**Resolution.** Since 0.4.0, observers of 0.2.0 are refused, and the leader always appends the record. The leader could ask the observers, but an unreachable one would then keep a voter unverified while a majority has deleted
files. That is worse than an observer that needs its upgrade, which the documented order does first.

**Other causes.** None was found. Two observers of 0.2.0 ran through four loaded rolling upgrades with 500 steps in total: restarts, kills,
pauses, rebuilds, returns to 0.2.0, snapshots and higher capacities. No node exited.
