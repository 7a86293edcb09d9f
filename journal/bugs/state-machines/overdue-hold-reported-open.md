# A query reported an expired hold as open

Found by an independent model tester of open leads.

**Symptom.** With a full log, `get_hold` said `open` 10 s after the deadline.

**Cause.** A query sees the time of the last applied entry, and no entry could be appended or committed.

**Fix.** If a deadline that affects a query has passed, it waits for an entry with the present time, and gets `busy` if none
fits. The first attempt used the state machine's earliest deadline. An independent model tester showed that every balance
query then took 18.6 ms instead of 0.3 on disks of 10 ms while any holds expired. So the state machine names each query's
deadline, and the ledger has one only for `get_hold`.

**Tests.** `DiskErrorScenario.QueryAfterADeadlineNeedsALaterEntry`, `LedgerTest.QueryHasOnlyTheDeadlineOfItsOwnHold`.
