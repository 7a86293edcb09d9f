# `.restore-intent` reappeared after a power loss

Found by an independent model tester of durability, which cut the power of a volume right after `restore` and `recover` had succeeded.
With the file back, `format` refuses, and says that the restore has not finished.

**Cause.** The directory was synced after the file's creation, but not after its deletion.

**Fix.** `remove_restore_intent` syncs it. The other unsynced deletion of these tools, that of an archive's `.pending` file, is harmless:
the writer ignores that file once the snapshot exists.

**Cost.** One directory sync for each restore.

**Tests.** `DurabilityTest.CreationAndDeletionOfTheRestoreIntentAreSynced`.
