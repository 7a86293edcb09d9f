# The datagram retransmission timeout had no maximum

Suspected by a model that read the client library, and reproduced by the test below.

**Symptom.** After a period of slow commits, one lost datagram waited for twice the former commit latency, which could
exceed the time after which a silent connection is replaced.

**Cause.** The timeout followed the response time without a bound, and the channel checks for silence only at its
timeouts.

**Fix.** It is at most a third of `retransmission_timeout_ns`, so the second timeout comes at that limit.

**Cost.** While commits take over 1 s, sessions use TCP.

**Test.** `DatagramClientScenario.SlowCommitsRaiseTheTimeoutOnlyToItsMaximum`.
