# An audit failed at a gap that the cluster retained

Found by an independent model tester that followed a lead from reading the code. `tail --results` printed 19,833 of
41,000 lines if the first of two archives ended exactly with one of the reader's batches.

**Cause.** The gap's error was deferred only if the batch already had entries.

**Fix.** A gap always ends the batch, and the cluster is asked next.

**Cost.** None.

**Test.** `AuditFaultTest.ClusterSuppliesTheGapBetweenTwoDirectories`.
