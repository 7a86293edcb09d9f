# The on-disk log format

## Problem

Segments are reused in place, live blocks are never rewritten, and several writes may be in flight. So the disk holds
stale, torn and cancelled batches next to live ones. Rollover must cost nothing, a restart must not read the whole log,
and a reader must find an index quickly.

## Options

The first three were decided by reasoning; only the chosen design was built.

- **A separate segment header** needs its own write or a special first write. Instead every batch header describes itself,
  and the first one is the segment header. The salt moved from the segment to the directory, because a per-segment salt is
  lost exactly when it is needed: when the first block is corrupt and later headers are the only evidence.
- **An in-memory index for readers** needs work in the writer, a scan of old segments after a restart, and an unbounded list
  of truncations. Instead headers link the runs between truncations, and readers do a binary search on disk. That is sound
  only if no stale header can survive inside the live range, so a segment's last batch is padded to the end.
- **Replaying cancelled entries and then their replacements** fails when a truncation below the snapshot cancels entries
  above it and replaces none. Two passes would double the reads. The replayer instead holds entries back until a later
  `commit_distance` covers them.
- **Searching past the tail** for evidence of corruption reads the rest of a segment. The marker is strictly better evidence,
  so the search runs only after a reboot.

## Measurements

One run each on a development machine that was busy with builds, so these are rough. 1,000,000 entries of 264 bytes in
batches of 200, 128 KiB transfers, and snapshots of 128 MB in 64-byte calls.

| | Virtual disk | tmpfs |
|---|---|---|
| Sequential log read | 0.63 GB/s | 2.5 GB/s |
| Finding an index | 1.8 ms | 0.3 ms |
| Recovery of 264 MB | 597 ms | 173 ms |
| Snapshot write (three in a row) | 0.47 to 0.64 GB/s | 0.97 to 1.57 GB/s |
| Snapshot read | 0.64 GB/s | 2.0 GB/s |

The goal of 1 GB/s was missed on the disk. Each stream has one 128 KiB request in flight, which is the likely limit; a larger
`transfer_size_bytes` was not tried.

## What failed

- The random fault test found that recovery served diverged history. A snapshot was published, the process died before the
  metadata write, and the next segment began exactly after the snapshot's index, so the scan never saw the diverged entry.
  An entry after the snapshot that does not chain to it now also makes the history obsolete.
- The same test first demanded that a damaged replica's log be a prefix of its last log. That cannot hold: if the batch that
  cancels a suffix is corrupt, nothing on disk says that the suffix was cancelled. The test now demands it only of a replica
  that is not damaged, and a deterministic test covers the corrupt replacement.
- An independent review found that relaxation necessary, but its replacement too weak: it only required that each replayed
  entry had once been appended, which a log with a gap or a mix of two logs satisfies. The test now requires every recovered
  log, damaged or not, to be one chain from the loaded snapshot, and a rebooted replica never to start verified. Both held.
