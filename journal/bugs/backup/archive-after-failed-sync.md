# An archiver trusted the page cache after a failed sync

Found by an independent model tester of durability. After a thin volume was full for a moment, the restarted archiver
reported 6,000 commands, of which 4,157 survived a remount.

**Cause.** After a failed writeback, Linux keeps the pages and marks them as clean. The next process read the entries
from them, and its `fdatasync` had nothing to write.

**Fix.** At startup the writer writes the verified bytes beyond `synced_size_bytes` again, and syncs the header and the
directory. Truncating them instead would lose entries that the log may no longer retain.

**Cost.** One write of up to 100 ms of entries at each start.

**Test.** `ArchiveTest.UnsyncedEntriesAreWrittenAgainBeforeTheyCountAsSynced`.
