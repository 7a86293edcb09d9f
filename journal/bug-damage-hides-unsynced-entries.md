# Damage at or beyond the synced size hid intact archived entries

Found by an independent model tester of the operator's tools. An archiver had stopped before a sync, and the sector that contained
`synced_size_bytes` was zeroed. `recover` exited with 0 without 992 of 1,000 deposits that were intact in the archive. So did `restore`.

**Cause.** Any damage beyond the synced size ended the file. [An earlier fix](bug-recover-drops-unsynced-entries.md) covered only
damage before it.

**Fix.** An archive holds only committed entries, so an intact one proves that the damage before it is a loss. At its first failure,
`EntryFileReader` extends the file's size to the last intact entry. The rules for synced damage then apply to all of it.

**Cost.** If a power loss leaves a hole before intact entries, readers need `--to` until the archiver has run again.

**Test.** `ArchiveTest.ZeroedRangeHidesNoUnsyncedEntries`.
