# `archive --to` did not start while all replicas were full

Suspected by an independent model tester of the streams, from reading the code, and reproduced in a cluster test. Every replica was at
`max_subscribers`, and an observer had free slots. `archive --to` failed with "no replica answers".

**Cause.** The check of the certificate and cluster id at its start took `too_many_subscribers` for no answer.

**Fix.** That answer passes the check.

**Cost.** None.

**Test.** `FullObserverTest.ArchiverReadsFromAFreeObserverWhileTheReplicaIsFull`.
