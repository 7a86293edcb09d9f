# The 30th audit reader of a process failed

Found by an independent model tester of the clients. The error blamed `ulimit -v`.

**Cause.** Each copy of the state reserved 4 TiB of the 128 TiB of address space.

**Fix.** A copy releases the unused part after its construction. That alone failed, because each hole is just below 4
TiB, so a reservation is also halved until it fits.

**Cost.** None.

**Test.** `AuditFaultTest.OneProcessHoldsManyReaders`.
