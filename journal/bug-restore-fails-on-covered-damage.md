# Damage below the snapshot blocked a restore

Found by an independent model tester of the operator's tools. One flipped bit in archived entry 181 made 5,000 intact
entries after a backup at index 1,000 unreachable.

**Cause.** Each file is verified from its start.

**Fix.** After damage below a known entry, the reader searches the file for that entry's successor, which the checksum
chain proves.

**Cost.** That search holds the rest of one file in memory.

**Test.** `ArchiveTest.DamageBelowAKnownEntryIsSkipped`.
