# A killed event server had a gap, although the nodes retained its next entry

**Found by.** An independent model tester of [the background saves](outage-after-kill-is-permanent.md).

**Symptom.** Without `--archive`, a killed instance exited with 3 at every start, once the nodes had recycled the entries after its last save.

**Cause.** Events do not determine the state, so a start applies the entries from its snapshot to its last event again. Only the nodes had them.

**Fix.** The instance keeps those entries in `entries/`, in the format of an archive. They travel with their block, so the store's thread syncs them
before the events, and they count toward the limit of unwritten bytes. A save deletes the files before it. A start reads them only where it would report a gap.
A save is also due after a 64th of the volume, which bounds them. They never take more than half of the free space: beyond that, or after a write error, they are deleted with a warning.

**Rejected, on paper.** More frequent saves only shorten the interval. Writes on the applying thread would stop the events during a disk stall. A first save before the first
event would delay a new directory, which starts at the oldest entry that the nodes retain.

**Cost.** Each entry is written once more, with two more syncs for each block. A stalled disk reaches the memory limit about twice as soon.
`scripts/measure_events.py --rate 306000 --duration-s 6 --lag` ran alternately on a shared machine with emulated storage (not durable). Each run followed 300,000 entries/s.

| Workload | Before: cores | Lag, p50 and p99 | After: cores | Lag, p50 and p99 |
|---|---|---|---|---|
| `peak.toml` | 0.87, 0.68 | 1.2 and 30 ms; 1.4 and 59 ms | 0.93, 0.95 | 1.4 and 18 ms; 1.0 and 5 ms |
| `peak.toml --consumers 4` | 1.72 | 1.9 and 17 ms | 1.83 | 2.7 and 25 ms |
| `card-day.toml --history` | 4.83 | 1.3 and 14 ms | 4.94 | 4.1 and 38 ms |

**Remains.** An instance without a snapshot, during its first save or on a full volume, depends on a node's. `test_instance_that_is_killed_during_its_first_save_continues` is an expected failure.

**Tests.** `test_killed_instance_continues_although_the_entries_after_its_snapshot_are_recycled`, `SavedEntriesTest`.
