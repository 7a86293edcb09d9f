# An audit gave up after one attempt at its snapshot

Found by an independent model tester of the ledger, and by one of the clients. `tail --results` failed within 0.2 s if
the node restarted during the download, or had only one free subscriber slot.

**Cause.** The download made one pass over the nodes, right after a stream whose slot the node had not yet released.

**Fix.** The download repeats its pass until the unavailable timeout, which the audit now passes to all its streams.

**Cost.** A read may block for that timeout if the cluster stops during the download.

**Test.** `AuditFaultTest.AuditTakesTheLastSubscriberSlot`, `DownloadRetryTest.DownloadSurvivesARestartOfItsOnlySource`.
