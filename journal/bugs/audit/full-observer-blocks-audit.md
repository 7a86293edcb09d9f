# One full observer stopped audits, listings and backups

Found by an independent model tester of the clients and consumers. It was a regression since 0.2.0.

**Symptom.** Before the first snapshot, with one observer at `max_subscribers`, `ledger list`, `tail --results` and `backup`
failed with "no node can serve the stream".

**Cause.** A full node refused a request without reading it, so it might always have had a snapshot.

**Fix.** A full node reads the request, and answers `no_snapshot` or `not_retained` if it lacks what is requested. An audit or
backup that can still replay from index 1 waits for no node's snapshot.

**Cost.** `too_many_subscribers` arrives only after the request.

**Tests.** `FullObserverTest.ListingAndBackupNeedNoSnapshot`, `ListingAndBackupDoNotWaitForItsSnapshot`,
`FailoverTest.FullNodeReportsThatItLacksTheEntryOrASnapshot`.
