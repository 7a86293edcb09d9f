# A subscriber that polled twice a second was told to skip retained entries

Found by an independent model tester of the consumer fixes.

**Symptom.** Only an observer retained the next entry, and it was paused for 2 s. With five replicas and a timeout of 0, 10 of 23 read
intervals between 400 and 950 ms ended in `not_retained`, seconds after the observer had resumed.

**Cause.** Each step of a handshake takes one read, so a pass lasted over 5 s. The observer's dial expired after 600 ms, and the rest of
the pass counted as silence.

**Fix.** The wait for a node counts only up to its last known failure. For a failed attempt, that is its start. For an unanswered one,
it is four polls ago, since four polls complete a handshake and a request. A dial does not expire before its fourth poll.

**Rejected.** Removing the [pause accounting](periodic-reader-false-gap.md). A caller's long pause can make a handshake with a healthy
node time out, and with this rule alone that one failure would end the wait.

**Cost.** A true gap can be reported one pass later. With six nodes and TLS, a continuous reader gets it after 5.4 to 5.7 s, and one with
a timeout of 0 and an interval of 500 ms after 13 to 20 s.

**Test.** `PeriodicReaderTest.ShortOutageIsNoGapWithIntervalsBelowOneSecond`.
