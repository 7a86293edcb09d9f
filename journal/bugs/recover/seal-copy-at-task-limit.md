# At the limit of tasks, the seal stopped the survivor

Found by an independent model tester of the recovery fixes. With `RLIMIT_NPROC` exhausted, `recover` failed, and its survivor terminated before it had saved the seal.
Version 0.4.0 recovered the same cluster.

**Cause.** The new copy of the seal in the data directory is written by its own thread, and nothing caught the failure to start it.

**Fix.** The calling thread then writes the copy itself.

**Limit.** At the limit of tasks, a stalled data disk blocks that thread, and `recover` reports that the seal was not saved.

**Tests.** `ConsensusRecordsTest.SealIsSavedAndCopiedAtTheLimitOfTasks`.
