# A second archive or a damaged trailer hid a missing newest file

Found with the fuzzer of an independent model tester of the backup tools. An archive lacked its newest file. `restore` exited with 0,
and dropped acknowledged deposits or applied a backup's cancelled tail in their place.

| Cause | Fix | Cost |
|---|---|---|
| Any archive with a later file counted as the remainder of the incomplete one, even a second archive that had stopped earlier. | Only a directory that starts after the incomplete one does. | Final files that were copied instead of moved need `--to` beside their archive. The two cases have identical files. |
| The previous file's trailer was destroyed too, and another directory had its entries. Only a size of 256 MiB showed that it was full. | A last file that is truncated or has a corrupt trailer counts as full if its size is within 128 KiB above a multiple of 1 MiB. | One in eight truncated newest files needs `--to`, even if other directories have its entries. |

**Limits.** An out-of-date copy of only the later files still counts as the remainder: together the directories are a complete, shorter
archive. So is a file of a non-default size that has lost exactly its 8-byte trailer.

**Tests.** `ArchiveTest.SecondArchiveDoesNotReplaceTheNewestFileOfAnArchive`, `.DamagedTrailerHidesNoMissingFile`.

**Since 0.4.0.** The guesses from file sizes, and their tests, are replaced by [an explicit end](../../end-of-a-restore.md).
