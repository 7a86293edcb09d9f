# The latest listing was "not retained" while a minority was silent

Found by an independent model tester of the clients and consumers.

**Symptom.** With two of five replicas paused under load, `ledger list` exited with `index_not_retained`.

**Cause.** The query of the commit index waits 20 election timeouts for each silent replica. The listing then needed a
snapshot at or below that index, which the nodes had replaced meanwhile.

**Fix.** Any later state is as valid, so the listing takes the newest snapshot, and replays only if it is below that index.

**Cost.** None. Each silent replica still delays the listing.

**Test.** `AuditFaultTest.LatestListingSucceedsWhileTwoReplicasArePausedAndTheLogWraps`.
