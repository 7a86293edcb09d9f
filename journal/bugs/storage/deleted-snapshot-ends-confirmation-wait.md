# A deleted snapshot file made a replica publish an unconfirmed snapshot

**Found by.** An independent model tester of [snapshot confirmation](../state-machines/unconfirmed-snapshot.md).

**Symptom.** A changed follower's snapshot awaited a result record, and its previous snapshot file was deleted. It published the changed
state, restored the file a second later, and needed a rebuild.

**Cause.** Any deleted file ended the wait, and the wait's own file check restored none.

**Fix.** The wait uses the regular check, which first restores the snapshot files, including the unpublished one.

**Cost.** None. A file that cannot be restored still ends the wait.

**Test.** `EmbeddedScenario.DeletedSnapshotFilesAreRestoredWhileASnapshotAwaitsItsRecord`.
