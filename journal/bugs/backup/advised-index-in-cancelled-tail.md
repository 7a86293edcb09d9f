# The advised `--to` applied cancelled entries

Found by an independent model tester of the backup tools. A backup had 200 uncommitted deposits of a deposed leader, and an archive
lacked its newest file, which held the entries that replaced them. `restore` refused, and advised the last index of the tail. With
that `--to` it applied the 200, and exited with 0.

**Cause.** The reader had three checks for lost entries, and ran only two before it opened an `.uncommitted` file. The check for a
missing newest file ran after the tail, and not at all with `--to`.

**Fix.** One function runs all three in both positions. A review of the other advised and default indexes found three more mistakes:

| Mistake | Fix |
|---|---|
| A truncated `.uncommitted` file advised an index within it, which failed with the same error. | It advises the last committed index. |
| A backup from before 0.3.0 without a snapshot counted as an archive, which may continue another or lack a file after a full one. | An `.uncommitted` file identifies a backup, and the end of its committed entries. |
| `recover` removed a tail that a damaged survivor's later commands cancel, and then restored it from a `--from` backup. | After a hole it restores only its own backup. |

**Cost.** `restore` also refuses a tail that the missing file would have confirmed. Without the incomplete archive, it uses the tail.

**Tests.** `ArchiveTest.UncommittedEntriesDoNotReplaceTheNewestFileOfAnArchive`, `.DamagedUncommittedFileAdvisesTheLastCommittedIndex`,
`.UncommittedFileShowsThatAFullFileIsTheLast`, `DamagedSourceTest.BackupDoesNotRestoreATailThatDetachedEntriesCancel`.

**Since 0.4.0.** The guesses from file sizes, and their tests, are replaced by [an explicit end](../../end-of-a-restore.md).
