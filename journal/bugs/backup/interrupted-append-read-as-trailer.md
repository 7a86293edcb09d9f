# An interrupted append and a corrupt trailer are indistinguishable

Found by independent model testers of `restore`, in both directions. In a file just above a multiple of 1 MiB:

- An archiver stopped 8 bytes into an entry, and `restore` refused the complete archive.
- Once such bytes were accepted, a trailer that was overwritten with random bytes hid a missing next file, and `restore` succeeded
  without acknowledged commands.

**Cause.** An entry starts with its checksum, which can have any value. The two directories can be equal byte for byte.

**Fix.** Any 1 to 8 bytes after the synced content, at such a size, count as a damaged trailer. The loss is worse than the refusal.

**Cost.** The first archive needs the `--to` that the error names, or another run of the archiver.

**Tests.** `ArchiveTest.DamagedTrailerHidesNoMissingFile`, `.InterruptedWriteThatMayBeACorruptTrailerNeedsALastIndex`.

**Since 0.4.0.** The guesses from file sizes, and their tests, are replaced by [an explicit end](../../end-of-a-restore.md).
