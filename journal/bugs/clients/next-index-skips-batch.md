# A failed read advanced a subscription's next index

Found by an independent model tester that followed a lead from reading the code. A C consumer that ran out of memory
resumed 1,000 commands too late, and a Java consumer lost 227 per `OutOfMemoryError`. Reading on within the same Java
subscription skipped them too.

**Cause.** Each layer took its position from the layer below, which had already advanced.

**Fix.** A position advances only when a read returns. `AuditReader` and `Subscriber` keep their own, and are not
finished after a failed batch. The C library keeps a batch until it is converted. Java reopens its handle at the next
index after an `Error`.

**Cost.** None.

**Test.** `AuditFaultTest.FailedReadDoesNotAdvanceTheNextIndex`, `tests/clients/test_subscription_memory.py`.
