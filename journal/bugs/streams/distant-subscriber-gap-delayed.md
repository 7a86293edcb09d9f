# A distant subscriber got `ClusterUnavailable` instead of `IndexNotRetained`

Found by an independent model tester of the gap reports, with a silent observer and a round trip of 300 ms to the replicas.

**Cause.** Distant nodes time out before each answer, which [restarts the wait](reconnected-reader-false-gap.md) for the silent node.
`unavailable_timeout_ns` did not restart, and expired first.

**Fix.** It restarts with that wait, if it is the longer of the two.

**Cost.** Each restart delays `ClusterUnavailable`. The threshold for a restart doubles each time.

**Test.** `ReconnectedReaderTest.UnavailableTimeoutDoesNotPreemptTheGapOfADistantSubscriber`.

**What remains.** At round trips of 320 and 400 ms, a second tester still got `ClusterUnavailable` in 23 of 24 readers. Each attempt probably times
out before its answer, so that no pass has all answers.
