# A forked child could not close an inherited subscription

A lead from an independent model tester of the clients.

**Symptom.** In a forked child, `flatlog_subscription_close` did not return during a snapshot download.

**Cause.** The destructors waited for the download and network threads, which the child does not have. They would also
have closed connections that the child shares with its parent.

**Fix.** `Subscriber` and `AuditReader`, on which the C library builds, record their process. In another one, a read fails
with a message that names `fork()`, and destruction and assignment abandon the object.

**Cost.** The child keeps the inherited memory and descriptors.

**Test.** `test_read_and_close_return_during_a_snapshot_request`.
