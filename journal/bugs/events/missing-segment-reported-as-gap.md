# A segment that disappeared counted as retention

**Found by.** An independent model tester of the event server.

**Symptom.** With `--allow-offset-reset`, a consumer skipped 8,000 events after a file was deleted under a running instance.

**Cause.** `EventStore::find_slice` took every `ENOENT` for the retention, and three of its four callers told the two apart
afterwards.

**Fix.** It throws `CorruptEvents` if the segment is still listed. The three checks of the callers are deleted.

**Test.** `EventStoreTest.FileThatDisappearsWhileTheStoreIsOpenIsDamage`.
