# A cancelled tail replaced corrupt committed entries in a restore

Found by an independent model tester of the backup tools. A backup had 200 uncommitted deposits of a deposed leader, and one bit
had flipped in the archive's first entry of the next term. `restore` and `recover` applied the 200, dropped 100 acknowledged
deposits, and exited with 0.

**Cause.** The reader skipped the damage because another directory might have the entry, took the `.uncommitted` file for that
directory, and compared only indexes at the end. A tail also hid a missing file of another backup in this way. The change of
journal/bugs/recover/corrupt-entry-blocks-recover.md extended the mistake from truncated files to every corrupt entry.

**Fix.** The reader checks for skipped damage and incomplete backups before it opens an `.uncommitted` file, and throws
`UnconfirmedTail`. `recover` has no `--to`, and the tail may hold acknowledged commands, so it restores the tail's backup alone,
and exits with 1.

**Cost.** `restore` also refuses if the tail has the very entries that were lost. Its error names the backup to restore alone.

**Tests.** `ArchiveTest.UncommittedEntriesReplaceNoUnreadableCommittedOnes`; for `recover`,
`SalvageTest.ArchiveWithoutItsNewestFileFailsACompletedRecovery`.
