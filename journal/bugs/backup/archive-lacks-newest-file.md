# An archive without its newest file restored

Found by an independent model tester of the backup tools. With `--file-size-mib 1`, `restore` succeeded without the latest
commands. `read-archive` also passed a truncated backup of 0.2.0 that had no snapshot.

**Cause.** Only a size of 256 MiB showed that a file had a successor. The check applied only if that file also had the highest
index, and `read-archive` skipped it unless the files began with a snapshot.

**Fix.** The writer appends a trailer to a file once its successor or a gap is durable, and before the successor gets an entry.
A restart completes an interrupted rollover, and never appends to a file with a trailer. Every read that reaches the end of the
files checks each directory's last file. For files without trailers, the previous file shows the size limit.

A trailer is used instead of a header field, because a file after a gap has none to spare, and 0.2.0 ignores bytes beyond the
synced size. Its `read-archive` and `restore` were run on such files.

**What no tool can detect.** In each pair, the files are equal byte for byte, so refusing the first refuses the second too:

| Incomplete | Complete |
|---|---|
| A backup of 0.2.0 without a leader, committed up to N, without its `.uncommitted` file | A backup of 0.2.0 of the same log, taken when it ended at N |
| The first file of an archive of 0.2.0 with a size limit below that file's size | An archive with the default limit that stopped at the same index |
| A copy of an archive that was made at index N | An archive that stopped at N |

**Cost.** One more sync per file. Reading only the final files of an archive needs `--to`; without it, `read-archive` prints all
commands and exits with 1. So does an archive of 0.2.0 that really ends with a full file.

**Tests.** `ArchiveTest.ArchiveWithoutItsNewestFileIsIncomplete`, `.BackupDoesNotReplaceTheNewestFileOfAnArchive`,
`.ArchiveWithoutItsFileAfterAGapIsIncomplete`, `.RolloverThatWasInterruptedIsCompleted`, `.FullLastFileWithoutATrailerIsIncomplete`.

**Since 0.4.0.** The guesses from file sizes, and their tests, are replaced by [an explicit end](../../end-of-a-restore.md).
