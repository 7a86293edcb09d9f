# Merged offsets could exceed what the file holds

**Found by.** A model's review of `OffsetStore::merge_offsets`; reproduced only in a unit test.

**Symptom.** Two instances that each fill their offset store during a partition can no longer write it, so every commit fails.

**Cause.** The file and the answer to a peer had the limit of a Kafka response, 16 MiB.

**Fix.** Both may have 128 MiB. The union stays bounded, since no instance accepts a new offset above 8 MiB. Dropping merged offsets instead would
make their groups skip events.

**A later review** found that the union is not bounded: a full store discards its deletions, so each further partition can add 8 MiB. A merge now omits
what would exceed 32 MiB. The instance then neither acknowledges the peer's offsets nor asserts that a group has none.

**Tests.** `OffsetStoreTest.MergeAboveTheLimitIsStoredAndRefusesOnlyNewOffsets`, `MergeReportsTheOffsetsThatItHasNoSpaceFor`.
