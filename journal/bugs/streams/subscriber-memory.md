# Replaying subscribers more than doubled a replica's memory

Found by an independent model tester of resource limits.

**Symptom.** 256 subscribers took a replica from a budget of 420 MiB to 1,079 MiB.

**Cause.** Each had a log reader with read-ahead buffers and a whole batch, outside the budget.

**Fix.** Four subscribers and four nodes keep those buffers. The others keep only their position, and read their batch
again for each frame. Making them wait for a reader would have looked like a silent node. The budget includes the
maximum. It still leaves out TLS, whose sizes are in docs/security.md.

**Cost.** Further subscribers cause about twice the disk reads, and more within large batches. The default budget grows
by up to 230 MiB, which is not touched until it is needed.

**Tests.** `FailoverTest.FewReplayingSubscribersKeepDiskBlocksInMemory`,
`LogReaderTest.ContinuesInsideAndAfterABatchWhenItsCacheWasReleased`.
