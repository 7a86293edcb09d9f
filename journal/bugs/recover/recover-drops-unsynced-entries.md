# `recover` dropped unsynced archived entries after a hole

Found by an independent model tester of `recover`. An archiver had stopped between a write and its sync, and a synced entry that the
survivor had in its uncommitted tail was corrupt. `recover` exited with 0, dropped 1,000 acknowledged deposits, and applied cancelled
ones. It was a regression of [the previous fix](recover-drops-archive-after-hole.md).

**Cause.** After damage, `scan_entries` stopped at `synced_size_bytes`, although `read_entry` accepts intact entries beyond it. The
scan committed only entries that the `EntryTree` already had. That did not count as progress, so no pass read the archive from the
new root.

**Fix.** Every search after damage reads to the end of the file, and an advance of the root counts as progress. A first attempt
extended only the scan, and still lost the entries: `skip_damage` had the same limit, so no reader could continue a damaged file
from an unsynced entry. That also affected `restore` from a backup that ends among those entries.

**Cost.** `recover` may make another pass over its sources.

**Tests.** `ArchiveTest.DamageBelowAKnownEntryHidesNoUnsyncedEntries`, and the unsynced cases of
`UncommittedTailTest.ArchiveContinuesFromTheMiddleOfTheTailAfterACorruptChecksum`.
