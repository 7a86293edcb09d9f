# A reader skipped retained entries after its own partition

Found by an independent model tester of the clients and consumers.

**Symptom.** The reader's host was partitioned for 15 s while the replicas' logs wrapped. An observer retained every entry. Within a second
of the partition's end, subscribers got `not_retained`, and 10 of 15 archivers with `--allow-gap` wrote a permanent gap. A periodic Python
subscriber got the error without a fault, if its first attempts on all nodes timed out because of their distance.

**Cause.** The wait for a silent node counted from its first timeout, and so included time in which the reader reached no node.
The search for a snapshot had the same mistake.

**Fix.** The first `not_retained` starts the wait, with a new attempt on each silent node. If the node that last sent that answer then
fails, and none comes for 1 s, the next one starts the wait again. That threshold doubles each time, which bounds the restarts.
The next index after an accepted gap needs no new wait, so the [archiver leaves the gap](../backup/archiver-never-leaves-gap.md).
In Python, one attempt counts for at most 2.5 s. A snapshot search concludes from a timeout only after a pass with an answer.

**Rejected.** Restarting after each pass without an answer: a distant node answers in the background, between such passes, so the wait
would never end.

**Cost.** While a node is down, a true gap is reported 5 s after the reader's partition ends instead of at once, and an archive's gap grows
by 3 s of log. A slow node's pending attempt is repeated.

**Tests.** `ReconnectedReaderTest`, and the tests with `SimulatedReader` in clients/python/tests/test_subscription_failover.py.
