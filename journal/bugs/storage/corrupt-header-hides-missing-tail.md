# A corrupt header hid a missing `.uncommitted` file

Found by an independent model tester of the backup tools. A backup lacked its `.uncommitted` file, and one bit had flipped in the header
of its only `.entries` file. `restore` exited with 0, without 100 acknowledged deposits.

**Cause.** Only the `.entries` headers record a backup's last index. If none was intact, the reader assumed 0, the value of an archive.
For the same reason, such a backup could count as the later files of an archive.

**Fix.** The header's checksum locates and corrects one corrupt byte. If that makes no header of a directory readable, its last index is
unknown, and reading to the end fails. Refusing every corrupt header would undo journal/bugs/backup/corrupt-file-header-blocks-restore.md, and a second
record in a file of its own could be lost together with the `.uncommitted` one.

**Cost.** A complete directory needs `--to` if it has no `.uncommitted` file and several corrupt bytes in each `.entries` header.
A corrupt header takes up to 34,816 checksums of 128 bytes.

**Tests.** `ArchiveTest.CorruptHeaderHidesNoMissingUncommittedFile`.
