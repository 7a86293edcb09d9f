# A restore ignored the truncation of a file whose header was corrupt too

Found by a model tester's fuzzer of damaged backups. A backup's `.entries` file had lost its header and most of its content. Beside
an older archive, `restore` exited with 0 at the archive's end.

**Cause.** The reader bounded the lost indexes by the size in the header, and a reconstructed header has the truncated size.

**Fix.** If such a file does not end with a whole entry, it may have held any index below the next file of its directory.

**Cost.** `restore` also needs `--to` if an interrupted write left the partial entry. A cut exactly between two entries leaves no trace.

**Test.** `ArchiveTest.TruncatedFileWithACorruptHeaderMayHaveHeldAnyIndex`.
