# `archive --allow-gap --to N` could not be restored to N

Found by an independent model tester of the backup tools, from the code. The command exited with 0.

**Cause.** After a gap it stored the newest snapshot, even one above N.

**Fix.** It asks for a snapshot at or below N, and fails, with the range, if no node has one. The entries stay, and a higher `--to`
continues the archive.

**Cost.** That case now exits with 1.

**Test.** `BackupTest.ArchiveAfterAGapIsRestorableToItsLastIndexOrFails`.
