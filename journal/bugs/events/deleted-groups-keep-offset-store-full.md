# Deleting groups freed no space in a full offset store

**Found by.** An independent model tester of the event server.

**Symptom.** New groups could not commit, even three days after all groups were deleted.

**Cause.** Deletions counted toward the limit, and expired only in a write.

**Fix.** They no longer count, and are discarded when new offsets need their space. A peer that was absent meanwhile can then
bring a deleted group back.

**Test.** `OffsetStoreTest.DeletionsGiveWayToNewOffsets`.
