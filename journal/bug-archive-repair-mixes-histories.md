# Open: the repair of unsynced damage can mix two histories

**Found by.** An independent model tester of snapshot and archive files.

**Symptom.** An archive has a zeroed unsynced page, and all disks are rolled back to an index between it and the file's end. The archiver overwrites
entries of the old history without an error, and `restore` reports corruption after the new history's end.

**Cause.** `ArchiveWriter::append_entries` assumes that it overwrites equal bytes.

**Why it is open.** A fix must tell intact entries after the damage from corrupt ones, and compare them before it writes. None was tried.
Use a new archive directory after a rollback.

**Test.** `UnsyncedDamageTest.KnownIssueRepairOverwritesAnotherHistory`, an expected failure.
