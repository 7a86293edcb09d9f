# A distant subscriber got `ClusterUnavailable` instead of `IndexNotRetained`

Found by an independent model tester of the gap reports, with a silent observer and a round trip of 300 ms to the replicas.

**Cause.** Distant nodes time out before each answer, which [restarts the wait](reconnected-reader-false-gap.md) for the silent node.
`unavailable_timeout_ns` did not restart, and expired first.

**Fix.** It restarts with that wait, if it is the longer of the two.

**Cost.** Each restart delays `ClusterUnavailable`. The threshold for a restart doubles each time.

**Test.** `ReconnectedReaderTest.UnavailableTimeoutDoesNotPreemptTheGapOfADistantSubscriber`.

**Second cause.** At round trips of 320 and 400 ms, a second tester still got `ClusterUnavailable` in 23 of 24 readers. With TLS a dial
then takes a second, and every attempt timed out after 300 ms, was redialed in the background and answered late. Each late answer
looked like the end of a partition. In the simulator, 21 of 22 cases with dials of 1 to 2 s failed, after 20 to 36 s.

**Fix.** Until the outage ends, a subscriber gives a node that has answered twice as long for its first input as that answer took. The
limit is forgotten with the outage, so that it cannot delay a later failover.

**Test.** `ReconnectedReaderTest.GapIsReportedAlthoughEveryDialExceedsTheSilenceTimeout`: 38 of 38 cases report the gap. Through a proxy with a
round trip of 360 ms, with TLS and a paused observer, 4 of 4 readers got the gap after 17 to 18 s; those of 0.3.0 all got `ClusterUnavailable`.
