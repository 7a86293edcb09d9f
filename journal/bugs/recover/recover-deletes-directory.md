# A failed recovery deleted a directory that it did not create

Found by an independent model tester that followed a lead from reading the code. A second, concurrent `recover`, or one
with the path `missing/../finished`, deleted the first one's cluster.

**Cause.** It checked that the directory was absent, created it seconds later, and deleted it after any error.

**Fix.** It resolves the path, creates the directory with an exclusive `mkdir`, and deletes it only if that call
succeeded.

**Cost.** None.

**Test.** `IncompleteLogTest.FailedRecoverKeepsADirectoryThatItDidNotCreate`.
