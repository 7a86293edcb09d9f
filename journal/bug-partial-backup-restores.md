# A backup without its last file restored

Found by an independent model tester that followed a lead from reading the code. An interrupted copy passed
`read-archive`, and restored 768 of 1,000 deposits.

**Cause.** Nothing in a backup recorded where it ends.

**Fix.** Each `.entries` file of a backup records the backup's last index, and reading to the end fails below it. A
separate manifest could be the missing file. The header's `content_checksum` was unused in those files, so the format
version is unchanged and 0.2.0 still reads them.

**Cost.** One more sync per file. A backup of an earlier release has no such record, and is accepted as before.

**Test.** `ArchiveTest.BackupWithoutItsLastFileIsIncomplete`.
