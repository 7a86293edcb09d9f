# A listing showed old balances as the latest

Found by an independent model tester of the ledger. With only a lagging replica running, `ledger list` printed 100
instead of 1,000, with exit status 0.

**Cause.** It took the highest commit index of whichever replicas answered.

**Fix.** It reads the log ends under the rule of `backup`, and waits until their last entry is committed or replaced.
Otherwise it fails after its unavailable timeout. An explicit index needs only one node that has committed it.

**Cost.** The latest listing needs a majority of the voters, and a stopped cluster fails it after 10 s instead of at
once.

**Test.** `IncompleteLogTest.LaggingReplicaListsOnlyAnExplicitIndex`.
