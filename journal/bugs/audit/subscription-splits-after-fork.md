# After `fork()`, an `AuditSubscription` skipped the events that the other process read

**Found by.** An independent model tester of the client libraries.

**Symptom.** The parent got 40 of 80 events, and no exception.

**Cause.** Both processes read one pipe from one `flatlog tail`.

**Fix.** A child never reads the inherited pipe. A subscription starts its own process at its position, and `list_ledger` raises.

**Cost.** One `getpid` per read.

**Test.** `test_parent_and_forked_child_each_read_every_event`.
