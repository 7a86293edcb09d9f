# A backup without its last file restored

Found by an independent model tester that followed a lead from reading the code. An interrupted copy passed
`read-archive`, and restored 768 of 1,000 deposits.

**Cause.** Nothing in a backup recorded where it ends.

**Fix.** Each `.entries` file of a backup records the backup's last index, and reading to the end fails below it. A
separate manifest could be the missing file. The header's `content_checksum` was unused in those files, so the format
version is unchanged and 0.2.0 still reads them.

A backup of an earlier release has no such record. But every release starts the next file with the first batch after
256 MiB, so a smaller file is the last one, and a full one almost never is. `restore` refuses to end at a full file without `--to`.

A missing `.uncommitted` file of such a backup cannot be detected. Take one backup without a leader, with entries up to N
committed and more after them, and one of an idle cluster that ends at N. Their other files are equal byte for byte, so
refusing the first would refuse every earlier backup.

**Cost.** One more sync per file. An archive or an earlier backup that really ends with a full file needs `--to`.

**Tests.** `ArchiveTest.BackupWithoutItsLastFileIsIncomplete`, `.BackupWithoutARecordedEndIsIncompleteIfItsLastFileIsFull`.

**Since 0.4.0.** The guesses from file sizes, and their tests, are replaced by [an explicit end](../../end-of-a-restore.md).
