# A deletion during a restore published an unconfirmed snapshot

**Found by.** An independent model tester of snapshot and archive files.

**Symptom.** During a dispute, one snapshot file was deleted while a changed follower restored the other. It published its changed state.

**Cause.** [The earlier fix](deleted-snapshot-ends-confirmation-wait.md) took a file that was missing after one restore for unrestorable.

**Fix.** The wait makes up to three attempts. A further deletion during each of them still ends it.

**Cost.** Two more attempts for an unrestorable file.

**Test.** `UnpublishedSnapshotScenario.DeletionDuringARestoreDoesNotEndTheWait`.
