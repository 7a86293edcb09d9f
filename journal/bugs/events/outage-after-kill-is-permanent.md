# A killed event server could not restart after a quarter of the log

**Found by.** The [fix for stopped instances](outage-is-permanent.md), which left this case.

**Symptom.** Without `--archive`, the instance exited with 3 at every start, although the nodes retained its next entry.

**Cause.** It saved its state only at a stop, and both snapshots of every node were above its last index.

**Fix.** It also saves at its start, and after each eighth of the log or as much log as the snapshot has. A thread reads the tables through before-images, as on
a replica, so the events do not pause. A state machine without tables is copied to memory first. The file replaces the previous one only once the events up to its
index are durable. A save ends early if the volume has less free space than the bytes so far plus 64 MiB. The log's size comes from the instance's `cluster.toml`, and each batch counts
as whole blocks of 4 KiB, since padding fills most of a log at low rates.

**Rejected, on paper.** A synchronous save pauses the events for seconds at a large state. A forked child can double the memory. A copy of a node's snapshot loads a replica, and is up to half a log old.

**Cost.** Two instances followed one cluster at 60,000 commands/s for 9 s, with 200,000 accounts, a log of 192 MiB on tmpfs, and 10 saves of up to 6 MB. The machine was loaded.

| Run | CPU time without, with saves | Peak memory | Highest source age |
|---|---|---|---|
| 1 | 2.08 s, 2.22 s | 119 MiB, 124 MiB | 0.28 s in both |
| 2 | 1.98 s, 2.13 s | 116 MiB, 129 MiB | 0.29 s in both |

A third instance was killed during that load. It restarted from its own snapshot, and ended with the same snapshot checksum as the other two.

An independent model tester ran `scripts/measure_events.py --rate 306000 --duration-s 12 --lag` on a shared machine with emulated storage (not durable). Every run kept up with 300,000 entries/s.

| Workload | Saves | Cores | Consumer's lag, p50 and p99 |
|---|---|---|---|
| `peak.toml` | 12 MB every 1.6 s | 0.69 | 0.9 and 6.8 ms |
| `card-day.toml` with `--history` | Up to 111 MB every 2.5 s | 5.0, 4.4 | 1.3 and 18.7 ms; 1.2 and 14.3 ms |
| The same with 0.4.0 | None | 4.9, 4.7 | 1.1 and 7.8 ms; 1.1 and 20.6 ms |

**What remained,** until [a later fix](kill-needs-recycled-entries.md). The restart needed the entries after the last save, so it survived about seven eighths of the nodes' retention, and less with a large state.
One batch of the stream can span several padded writes of a node. With one client that awaited each reply on tmpfs, the saves were a third of the log apart, and in another run the whole log.
With a small state, the interval is at most an eighth of the log in unpadded bytes, which the default ring retains until a node restarts.

**Test.** `test_killed_instance_continues_without_a_snapshot_of_the_cluster`.
