# Silent voters delayed the stop and the start of a TLS event server

**Found by.** An independent model tester of access control, before the release.

**Symptom.** With five paused voters, the event server took 29 s to exit after SIGTERM, and refused its clients for 25 s
after a restart. Version 0.4.0 took 0.4 s and 0.1 s.

**Cause.** The [check of its own certificate](event-server-misses-own-revocation.md) waited for the handshake timeout of
each voter in turn, and could not be interrupted.

**Fix.** `RemoteLog::check_access` asks the next voter after 200 ms without an answer, and takes a stop token.

**Cost.** The stop took 5.0 s afterwards, probably for a request of `DeliveryProbe`. After the restart, clients wait
5.9 s, which is one handshake timeout and the intervals.

**Tests.** `RevocationTest.AccessCheckAsksSilentReplicasConcurrentlyAndCanBeStopped`.

**Tried and undone.** dc33763a ended the first check after three election timeouts. An independent model tester then showed that a revoked instance served a revoked client if all
voters paused for 3 s at its start, and that the test had needed a longer election timeout. A delay of 6 s while all voters are silent is the smaller fault.
