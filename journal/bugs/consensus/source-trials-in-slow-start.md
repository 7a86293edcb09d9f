# Distant consumers left every source during TCP slow start

Found by an independent model tester of the stream fixes.

**Symptom.** With a round trip of 100 ms and 24 observers, a subscriber and the archiver fell out of retention.

**Cause.** A connection was judged by its first 600 ms. Every other node was then tried on a new connection, and the
first rates expired before the last trial.

**Fix.** A rate that still rises is not judged. A subscriber or observer stays on a source that gains on the log, and a
follower that gains does not repeat its trials. After three sources, only one of each other rank and the leader are
tried. A measured source that has died is selected only once. No parallel fetch starts if the slow start of its
connections would make it ineffective.

**Cost.** A fast observer behind three slow ones is missed, and a replica serves instead. If no source gains, the trials
still recur every 20 s, and each discards the bytes in flight.

**Tests.** In `FailoverTest`: `ConsumerKeepsASourceWhoseRateStillRises`, `ConsumerKeepsASourceThatGainsSlowlyOnTheLog`,
`ConsumerTriesAFollowerAfterThreeSlowObservers`, `MeasuredSourceThatDiedIsSelectedOnlyOnce`.
