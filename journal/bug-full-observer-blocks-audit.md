# One full observer stops audits, listings and backups

Found at 24f6fe1 by an independent model tester of the clients and consumers. It is a regression: 0.2.0 passes.

**Trigger.** 3 replicas, 2 observers, no snapshot yet. Four `tail` processes fill one observer.

**Symptom.** `ledger list`, `tail --results` and `backup` exit 1 with "no node can serve the stream". Python's `AuditSubscription` gives neither events nor an error. Plain `tail` works. 2 of 2 runs; the control passes.

**Cause.** src/stream/entry_stream_snapshot.cc never decides "no snapshot" while a node answers `too_many_subscribers`, although the caller could replay from index 1.

**State.** Not reached: no fix was tried.
