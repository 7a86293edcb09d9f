# Silent voters delayed the stop and the start of a TLS event server

**Found by.** An independent model tester of access control, before the release.

**Symptom.** With five paused voters, the event server took 29 s to exit after SIGTERM, and refused its clients for 25 s
after a restart. Version 0.4.0 took 0.4 s and 0.1 s.

**Cause.** The [check of its own certificate](event-server-misses-own-revocation.md) waited for the handshake timeout of
each voter in turn, and could not be interrupted.

**Fix.** `RemoteLog::check_access` asks the next voter after 200 ms without an answer, and takes a stop token.

**Cost.** The stop took 5.0 s afterwards, probably for a request of `DeliveryProbe`. After the restart, clients still
waited 5.9 s, which is one handshake timeout and the intervals.

**Second fix.** The first check, for which clients wait, ends 3 election timeouts after its last dial, unless a voter has rejected the
certificate by then. Later checks wait as before. Beside five silent voters, clients wait 1.1 s by calculation. If every voter takes longer
than that to answer, an instance whose certificate was revoked while it was down serves until the next check ends, as it does beside silent voters.

**Tests.** `RevocationTest.AccessCheckAsksSilentReplicasConcurrentlyAndCanBeStopped`.
