# A dropped AuditSubscription kept its subscriber slot

Found by an independent model tester of the client libraries.

**Symptom.** Subscriptions that were dropped without `close()` used up `max_subscribers`.

**Cause.** Nothing closed the pipe or ended the `flatlog tail` process.

**Fix.** A finalizer does what `close()` does.

**Cost.** None.

**Test.** `test_dropped_subscription_ends_its_process` in clients/python/tests/test_audit.py.
