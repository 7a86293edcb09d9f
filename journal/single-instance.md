# Saving the serving state

## Problem

Each replica applied the log twice, so that one instance could stop for a save. That doubled the memory, 104 bytes per hold, and took a
core. At 100 million holds, a restart loaded the snapshot twice on one thread each, after reading it once more to verify it.

## Options

A probe applied 300,000 commands/s to 100 million holds on a busy host.

| Design | Memory per hold | ns per command | Worst batch of 4 | Result |
|---|---|---|---|---|
| Second instance | 104 B | 390 to 600 | 16 µs | Kept for state machines without tables |
| `fork()` | 52 to 104 B | 4,500 to 14,000 | 9 to 14 ms | Page faults on the hot path |
| Deltas into RocksDB or LMDB | 52 B | 2,700 and 690, in the background | | No less memory, and needs compaction |
| Before-images | 52 B | 450 to 600 | 16 µs | Chosen |

## Decisions

- **Small values are copied, not hooked.** A `begin_snapshot` callback would make each state machine keep one copy per concurrent
  view. With `TableSet::add_value`, one `save_view` serves a stopped instance, a save and a checksum.
- **Released blocks instead of a scan position.** The card table's pages and the session windows are not read in memory order, and a ring
  starts in its middle. One byte per 4,096 rows says which views still need them.
- **A task of its own empties the queue.** In the probe the snapshotter did, but it blocks in writes and syncs for longer than a queue lasts during a mass expiry.
- **Stored images are on the heap.** 10 million expiries can need over 1 GB, and a quiet save a few MB. Pre-touching that would cost more
  than dense rows save. The memory is never unmapped, which would interrupt the spinning threads.
- **Two views per purpose.** A checksum must start at its checkpoint's index, also while the previous one is being read. A third checkpoint replaces the second.
- **Replayed checkpoints get no checksum.** No task runs during recovery, so the queue would overflow. The node reports the index, and
  `admin checksum` appends another checkpoint.

## What failed

- **Waiting for the log to be durable can deadlock.** A follower with a full log applies entries from its ring, and only a snapshot
  frees the space to write them. So a snapshot may be ahead of a full log, as after an install.
- **Always waiting for a result record refused commands** in 29 simulated scenarios, whose logs fill in about 60 ms. A record takes two
  rounds of reports. Publishing only when the space was already low still left 24 of them failing. The wait now also ends when the rate since the
  save's start would make it low within an election timeout. A log of production size holds over a second beyond that.
  [snapshot-confirmation.md](snapshot-confirmation.md) later removed this exception.
- Serving the snapshotter's request in the sequencer's timer added a heartbeat interval to each save, and was moved into the poll together with that change.

## Oracles

A missed hook gives a valid snapshot with wrong content. In the simulator, a second instance applies the same entries, and every
snapshot and checksum must equal its own; the mutation `omit_before_image` shows that this fails. Every unit test of the ledger also
opens a view at each power of two of its entries, and compares it with a stopped save.

## Loading

The format did not change: the column headers already delimit each block. Threads take turns reading a block, and decode in parallel.
For an index, compare-and-swap insertion could not detect a duplicate key in one pass. Instead each batch of 2 million entries is partitioned by
bucket range, one thread fills each range with the ordinary code, and the few probes that would leave a range are inserted afterwards.

Reading once means that a corrupt snapshot is found after part of it was loaded. The built-in state machines can be loaded again after that.
Embedded ones never promised it, so their snapshots are still verified first. A rebuild loads its download before it publishes it, and resets the state if a chunk is
corrupt. A node that has an older state could not return to that, so it still reads the download back first.

Saving at SIGTERM was not built: it would delay each stop by a save, and `admin snapshot` gives the same restart while the node still serves.

## Measurements

[large-state.md](large-state.md#restart-rebuild-and-restore-of-040) has the figures. At 100 million version 2 holds, version 0.3.0 took 26 s to restart, 39 s to rebuild and 51 s to restore,
in an earlier run on the same busy host with another script. The versions were not alternated, and the changes were measured only together.

Filling through `flatlog bench` was too slow to repeat, so `state_generator` calls the state machine directly. Restore took 18.9 s with
writes of 128 KiB, and 15.4 and 20.8 s with 1 MiB, so the gain of the larger writes is not established. A rebuild cannot be faster than its download at
`catch_up_mib_per_s`, which is 7 s of the 12 to 15.

With card holds, reading a rebuild's download once and writing a restore on a second thread were measured together. Restart, rebuild and restore
took 8.4, 28.1 and 29.1 s in one run before, and 3.5 to 4.5, 15.7 to 16.1 and 14.9 to 19.7 s in three runs after. The restart's code had not changed, so
the host's load explains a factor of two, and no gain is established. One run with `catch_up_mib_per_s=1024` took 6.1, 17.6 and 17.9 s, so the rate limit is not
the only bound. Not tried: loading from the stream during the download, and encoding once for all replicas of a restore.

SIGTERM ended a restore at once, a start in 0.1 s, and the load of a downloaded snapshot in 0.3 s.

Not measured: a billion holds, the commit latency during saves on a quiet host, and the replay of 50 million entries.
