# Damage at or beyond the synced size hid intact archived entries

Found by an independent model tester of the operator's tools. An archiver had stopped before a sync, and the sector that contained
`synced_size_bytes` was zeroed. `recover` exited with 0 without 992 of 1,000 deposits that were intact in the archive. So did `restore`.

**Cause.** Any damage beyond the synced size ended the file. [An earlier fix](../recover/recover-drops-unsynced-entries.md) covered only
damage before it.

**Fix.** An archive holds only committed entries, so an intact one proves that the damage before it is a loss. At its first failure,
`EntryFileReader` extends the file's size to the last intact entry. The rules for synced damage then apply to all of it.

**Cost.** If a power loss leaves a hole before intact entries, readers need `--to` until the archiver has run again.

An independent model tester of this fix found three faults, which are fixed:

| Fault | Fix |
|---|---|
| The check whether a running archiver had completed the entry accepted a corrupt first header after a gap, and hid the later entries again. | It shares its verification with `read_entry`. |
| An encoded entry in the payload of an interrupted write counted as intact. | The search starts after an entry whose header is intact. |
| A starting archiver truncated the intact entries although no node answered. | It overwrites them in place, and truncates them only as part of a recorded gap. A second tester showed that truncating at the first append lost them beside a lagging survivor, and that keeping them at a gap left a corrupt file. |

**Tests.** `ArchiveTest.ZeroedRangeHidesNoUnsyncedEntries`, `.CorruptFirstHeaderAfterAGapHidesNoUnsyncedEntries`,
`.EntryInThePayloadOfAnInterruptedWriteIsNoDamage`, and `UnsyncedDamageTest`.
