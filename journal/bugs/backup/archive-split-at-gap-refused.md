# An intact archive that is split at a gap is refused (a limit)

Found by an independent model tester of `restore`. The files before a gap were moved to another directory, and the `.gap` file was
deleted or moved with them. `restore` from both directories refused. It also does if the first later file has two corrupt header bytes.

**Cause.** Since [an earlier fix](later-archive-hides-missing-file.md), the later directory must show that it continues the earlier one.

**Why it is open.** Without that evidence, the files look like an archive that lacks its newest file, beside a second archive that
started later and stopped earlier. Accepting those lost acknowledged commands.

**Failed attempt.** A later directory without any `.gap` file counted as the continuation. The split archive was then read, but
`LaterArchiveDoesNotReplaceTheNewestFileOfAnArchive` failed: the reader accepted an archive that lacked its newest file.

**No narrower rule exists.** Archive A has entries 1 to 5 and 51 to 60, and has lost its files after the gap. Archive B has 51 to 55, and
has lost its `.gap` file. What remains equals, byte for byte, one archive of 1 to 5 and 51 to 55 that was split
(`SplitArchiveWithoutItsGapFileEqualsTwoIncompleteArchives`). An id per archive would tell them apart, but no stored file has one.

**Workaround.** For a split at a gap: merge the directories, omit the earlier one, or pass `--to`.

**Test.** `ArchiveTest.KnownIssueArchiveSplitAtAGapNeedsItsGapFile`, which also checks the workarounds.
