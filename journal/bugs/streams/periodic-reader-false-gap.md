# A subscriber that read periodically was told to skip entries that a running node retained

Found by an independent model tester of the clients and consumers.

**Symptom.** Only an observer retained the next entry. One read fell into its restart of 0.7 s, and the next, 8 s later, failed with
`not_retained` in 6 to 22 of 30 subscriptions.

**Cause.** The later read finished the old pass without dialing the observer again, and counted the caller's pause as the 5 s wait.
The wait for a silent node, `unavailable_timeout_ns` and Python's selector did the same.

**Fix.** In C++, a pause does not count in the pass that it interrupts. From the next pass it counts as 1 s of the wait for a node.
Python, whose dials block, measures the wait up to the node's last failed attempt.

**Rejected.** Counting a whole pause from the next pass: a silent node is dialed in the background, so that pass ends before it can answer.
Counting none of it: a reader with timeout 0 would need up to 50 reads for a true gap. Restarting the pass: a short read might never finish one.

**Cost.** While a node stays down, a subscriber that reads rarely learns of a true gap after about six reads instead of two,
and after 27 to 40 in Python with a timeout of 0.
`ClusterUnavailable` can come one pass later.

**Tests.** `PeriodicReaderTest` and `test_time_between_reads_does_not_end_the_wait_for_a_node`.
