# Damage below the snapshot blocked a restore

Found by an independent model tester of the operator's tools. One flipped bit in archived entry 181 made 5,000 intact
entries after a backup at index 1,000 unreachable.

**Cause.** Each file is verified from its start.

**Fix.** After damage below a known entry, the reader searches the file for that entry's successor, which the checksum
chain proves.

An independent model tester of the backup tools showed that this still failed for a file's last entry, a truncated file and
the oldest file's header, with advice to stop below the backup's end. Now the size of a file's unreadable end bounds its last
index, and the read fails only if the other files end below that bound. A directory is identified by its first intact header.

**Cost.** That search holds the rest of one file in memory.

**Test.** `ArchiveTest.DamageBelowAKnownEntryIsSkipped`, `ArchiveTest.DamagedEndOrHeaderBelowTheSnapshotIsSkipped`.
