# Where a restore may end

**Problem.** `restore` took its sources for complete unless a heuristic objected. A copy of an archive that was made at index 508 of 1,013
restored with exit status 0. [Earlier fixes](bugs/backup/archive-lacks-newest-file.md) had added a trailer, and then guesses from file sizes for files
without one: a last file of 256 MiB, or just above the multiple of 1 MiB at which its predecessor ended.

**Why no check of the files can work.** An archive whose archiver stopped at index N, and a copy that was made at N of one that went on,
are equal byte for byte.

| Option | Result |
|---|---|
| More guesses from sizes | They refused intact archives just before a rollover, and still missed five kinds of loss. |
| An end record at each stop of the archiver | Not built. The copy of a stopped archive has it too, and an archive in a disaster never has one. |
| Ask the old cluster | Not built. It is usually gone. |
| **Require `--to N` or `--to latest` unless each source records its end** | Chosen. The refusal prints the last index and its log time. |

A backup records its last index in each header. One with an `.uncommitted` file also qualifies, in any release, because that file is written last.
A backup beside an archive does not: the archive is there to reach further.

`--to latest` does not disable the exact evidence, which is a trailer, a `.gap` file or a recorded end. Scripts will pass it always, and would otherwise
lose checks that they had. For that reason an archive that is [split at a gap](bugs/backup/archive-split-at-gap-refused.md) still needs `--to N`.

The refusal reads only the newest file of each directory, so it does not wait for a replay. `recover --from` needs no flag: `--lost-replicas` has
already accepted that the result is whatever survived.

**Cost.** Scripts that restore an archive, or a backup from before 0.3.0, need a flag. The size heuristics are deleted, so `--to latest`, `read-archive` and `recover --from`
no longer guess that a full last file without a trailer had a successor.

**Since 0.5.0.** The size checks [are back](bugs/backup/damaged-trailer-hides-missing-file.md).

**Tests.** `BackupTest.OutdatedCopyOfAnArchiveRestoresOnlyWithAnExplicitEnd`, `ArchiveTest.OnlyACompleteBackupRecordsItsEnd`,
`.MissingOrDamagedTrailerDoesNotRecordAnEnd`, and `test_compatibility.py` for the files of each release.
