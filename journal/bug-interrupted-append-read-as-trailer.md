# An interrupted append was read as a corrupt trailer

Found by an independent model tester of `restore`. An archiver stopped 8 bytes into an entry, in a file just above a multiple of
1 MiB. `restore` refused the complete archive.

**Cause.** At such a size, any 1 to 8 bytes after the synced content counted as a damaged trailer.

**Fix.** They count only if an entry of the file is damaged too, or if at least half of them match the trailer or a fill pattern.
An entry starts with its checksum, which does so with a probability below 10^-6 for 8 bytes, and up to 2% for 1 or 2.

**Cost.** Random bytes that replace only the trailer are not detected, like the loss of exactly the trailer.

**Test.** `ArchiveTest.InterruptedWriteIsNoCorruptTrailer`.
