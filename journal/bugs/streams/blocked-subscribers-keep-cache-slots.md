# Four blocked subscribers slowed every other replay

Found by an independent model tester of the stream fixes.

**Symptom.** The archiver replayed from disk 4 to 9 times more slowly.

**Cause.** A consumer kept its cache slot until its replay ended.

**Fix.** A consumer that makes 32 reads takes the slot of one that made none meanwhile.

**Cost.** The evicted consumer searches for its position again. The memory bound is unchanged.

**Tests.** In `FailoverTest`: `BlockedSubscribersLoseTheirCacheSlotsToOneThatReads`.
