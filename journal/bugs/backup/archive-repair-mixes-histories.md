# The repair of unsynced damage overwrote another history

**Found by.** An independent model tester of snapshot and archive files.

**Symptom.** An archive had a zeroed unsynced page, and all disks were rolled back to an index between it and the file's end. The archiver overwrote
entries of the old history without an error, and `restore` reported corruption after the new history's end.

**Cause.** `ArchiveWriter::append_entries` assumed that it overwrites equal bytes. The stream verifies only the entry before the damage.

**Fix.** The writer lists the identifiable entries after the damage: those with a possible index, and an intact payload or a verified header.
An append must put the same entry at each one's position. Either its checksum or its fields from the term on must match, because damage can
begin or end inside a header. At a difference, the writer appends only up to the last match, which can repair the old history,
records a conflict and fails.

**Cost.** One more scan of the bytes after the last verified entry, at the start. A header in which both parts are corrupt, but neither the
index nor the payload, causes a false conflict.

**Limit.** If the histories diverge inside the damage, new entries can replace unidentifiable bytes before an append reaches the first
identifiable entry and fails. Withholding them would stop a lagging source from repairing a part of the damage.

**Since 0.5.0.** A model review proposed a copy for that limit. The writer copies the file to `N.damaged` before the first append, and deletes the copy once each later entry
has matched. That costs up to one file's space during a repair. The test is `UnsyncedDamageTest.HistoryThatDivergesInsideItLeavesACopy`.

**Tests.** `UnsyncedDamageTest.AnotherHistoryOverwritesNoEntry`, `CommonPrefixOfAnotherHistoryRepairsIt`, `OnlyIntactEntryIsKeptAcrossARestart`,
`IntactHeaderIdentifiesAnEntryWithACorruptPayload` and `FurtherDamageIsNoConflict`.
