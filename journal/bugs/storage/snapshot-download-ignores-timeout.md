# A results subscription ignored its timeout during a snapshot download

Suspected by an independent model tester of the client libraries, and reproduced by the test below.

**Symptom.** If the nodes stopped answering, a read blocked for up to `unavailable_timeout_ns`. Java's and Go's close
wait for the read, so they blocked too.

**Cause.** `LogReplay` ran snapshot requests inside the read. A state machine pulls its snapshot from a blocking input,
so the load cannot be suspended.

**Fix.** The requests run on a thread, for which a read waits up to its timeout. The destructor cancels them through a
stop token. Abandoning the download at each timeout would never finish a large one.

**Cost.** One thread during a download. A snapshot load from an archive still cannot be canceled.

**Test.** `test_read_and_close_return_during_a_snapshot_request`.
