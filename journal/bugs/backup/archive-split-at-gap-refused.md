# An intact archive that is split at a gap is refused (open)

Found by an independent model tester of `restore`. The files before a gap were moved to another directory, and the `.gap` file was
deleted or moved with them. `restore` from both directories refused. It also does if the first later file has two corrupt header bytes.

**Cause.** Since [an earlier fix](later-archive-hides-missing-file.md), the later directory must show that it continues the earlier one.

**Why it is open.** Without that evidence, the files look like an archive that lacks its newest file, beside a second archive that
started later and stopped earlier. Accepting those lost acknowledged commands.

**Workaround.** For a split at a gap: merge the directories, omit the earlier one, or pass `--to`.

**Test.** `ArchiveTest.KnownIssueArchiveSplitAtAGapNeedsItsGapFile`, which also checks the workarounds.
