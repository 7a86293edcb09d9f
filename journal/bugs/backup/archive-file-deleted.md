# An archiver kept writing to a deleted file

Found by an independent model tester of earlier reports. With its newest file moved away and back, the archiver reported
15,100 commands as archived, and the directory held 100.

**Cause.** It used only the descriptor, and writes to an unlinked inode succeed.

**Fix.** After each sync, and before the first write that follows one, it compares the path's inode with the
descriptor's, and the size with the synced size. On a difference it fails without advancing its index. A restart
continues where the visible files end.

**Cost.** Four `stat` calls per 100 ms.

**Test.** `ArchiveTest.WriterFailsOnceItsFileIsDeletedReplacedOrTruncated`.
