# A second archive hid a missing newest file

Found by an independent model tester of `restore`. Archive A lacked its newest file. Archive B had started with `--allow-gap`
within that file, and had stopped before A. A restore from both exited with 0, with 120,000 of 121,000 acknowledged deposits.

**Cause.** Any archive that started at or after A's end counted as the rest of A.

**Fix.** The other directory must start with what A's writer would have written next: a rollover file at exactly A's end, or a
`.gap` file there.

The tester also saw copied final files refused beside their complete archive, with an error that called a file missing although
the other directory had it. Two archivers can write identical files, so no comparison proves that the directories are one archive.
The refusal stays. The error now names the directory that lacks the entries, the one that has later ones, and which to omit.

**Cost.** A split archive needs `--to`, or the omission of its earlier directory, if files between the parts were deleted, if the last
entry of the earlier part is damaged, or if it is split at a gap whose `.gap` file is not in the later part.

**Tests.** `ArchiveTest.LaterArchiveDoesNotReplaceTheNewestFileOfAnArchive`, `.FinalFileBeforeAGapMayBeInAnotherDirectory`,
`.ErrorForCopiedFinalFilesNamesTheDirectoryToOmit`.
