# A restored cluster's first archive reported a gap

Found by a model review of the code. The packaged archiver raised the critical gap alert after every restore.

**Cause.** An empty archive asks for index 1, and the indexes below a restored log's start, which never existed, counted
as skipped.

**Fix.** The nodes report the index at which they were restored. An empty archive starts right after it without a gap,
and stores that snapshot while a node has it.

**Cost.** None.

**Test.** `AuditFaultTest.ArchiveOfARestoredClusterHasNoGapAndContinuesTheRestoredIndex`.
