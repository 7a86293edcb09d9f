# An audit with archives failed without naming an index

Found by an independent model tester of the ledger. With `--archive`, an index out of reach gave exit status 1 instead
of 3, and a reader could not resume after a restore.

**Cause.** The archive's gap was a plain error, which left before the code that finds the lowest usable snapshot and
recognizes a restored index.

**Fix.** A gap has its own type, and means that the archives lack the entry. Their snapshots count beside those of the
nodes.

**Cost.** None.

**Test.** `AuditFaultTest.IndexBeforeTheBackupNamesTheLowestThatWorks`.
