# A `.gap` file did not show that an archive lacks its later files

Found by an independent model tester of the backup tools. A copy of an archive of 0.2.0 had its `.gap` file and none of the later
files. `restore` and `read-archive` exited with 0 at the index before the gap. The tester also saw in the code that a complete archive
was refused while its newest file had just reached 256 MiB.

**Cause.** Without a trailer, only the last file's size counted.

**Fix.** A `.gap` file after the last entry counts as a trailer.

**Remaining refusals.** A newest file at 256 MiB equals one that 0.2.0 finished, perhaps after a downgrade, without its successor. The final files of an archive
are also refused beside a second archive that reaches further within one file: that one may have stopped before the end of the
missing file, and the files would be the same. In both cases the error names a `--to` that works.

**Cost.** None.

**Tests.** `ArchiveTest.GapFileShowsThatLaterFilesAreMissing`, `ArchiveTest.FullLastFileAfterATrailerMayBeIncomplete`.

**Since 0.4.0.** The guesses from file sizes, and their tests, are replaced by [an explicit end](../../end-of-a-restore.md).
