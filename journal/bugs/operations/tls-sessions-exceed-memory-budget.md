# With TLS, a node exceeded the memory budget that it printed

Found by an independent model tester of large deployments.

**Symptom.** 20,000 full handshakes added 240 MiB, which neither `serve` nor `init` counted.

**Cause.** The node cached 20,000 sessions of 12 KiB. The budget also omitted the buffers of TLS connections (24 KiB each, and 128 KiB more for a
peer or subscriber), pending handshakes, the program's own 8 MiB, and the bitmaps of the before-images (one bit per row for each of four views).

**Fix.** The cache holds `max_connections` sessions, since a client process needs one for all its connections. The budget counts all of the
above, and `init` the TLS part. The same handshakes now add 55 MiB, of the 260 MiB that TLS adds to the default budget. A session counts as
24 KiB, which leaves room for an intermediate certificate; longer chains were not measured.

**Cost.** A ticket ends after `max_connections` other full handshakes instead of 20,000, and its client then makes one full handshake. A node
that only just passed the memory check can now fail it.

**Test.** `TlsResumptionTest.NodeKeepsOnlyItsLastSessions`, `ProcessMemoryTest.BudgetIncludesTheLimitOfTls`.
