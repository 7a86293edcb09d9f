# With one full observer, an audit does not use its archive

Found at 24f6fe1 by an independent model tester of the clients and consumers.

**Trigger.** The log has wrapped, the archive has the range, and one of five nodes is at `max_subscribers`. Run `tail --results --archive D --from 1 --to 100`.

**Symptom.** Exit status 1 and 0 of 88 lines. Python's `AuditSubscription` gives neither events nor an error. 2 of 2 runs; the control passes.

**Cause.** src/audit/log_replay.cc opens the archive only after `IndexNotRetained`, which src/stream/entry_stream_failover.cc withholds while any node is full.

**State.** Not reached: no fix was tried.
