# A query reported an expired hold as open

Found by an independent model tester of open leads.

**Symptom.** With a full log, `get_hold` said `open` 10 s after the deadline.

**Cause.** A query sees the time of the last applied entry, and no entry could be appended or committed.

**Fix.** If the state machine's next deadline has passed, a query waits for an entry with the present time, and gets `busy`
if none fits. Such a query costs a commit instead of a read round. The deadline is the state machine's earliest, so this also
affects queries of other holds and accounts.

**Tests.** `DiskErrorScenario.QueryAfterADeadlineNeedsALaterEntry`.
