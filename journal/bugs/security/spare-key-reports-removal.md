# The key of a spare replica could stop a working cluster

**Found by.** A model that read the code of removal reports.

**Symptom.** In the simulator, one report from a spare to each voter ended service for good. A node with an observer's
certificate could also answer a removal query, or a dial on the peer channel, if the dialing side listed it as a replica.

**Cause.** A report was accepted from any replica that was not known to be removed. Only the accepting side of a connection
checked for an observer's certificate.

**Fix.** A verified replica with a leader believes a voter, or two different non-voters. Ignoring non-voters altogether
would let removed replicas that have elected a leader go on after they reach the members again. Both sides check the certificate.

**What no replica can decide.** Replica 3 of {1, 2, 3} hears no leader, and gets an append or a report from replica 4.

1. Replica 4 was added and promoted while 3 was down, and has been elected. Replica 3 must follow it if the majority needs 3,
   and must believe it if 3 was removed.
2. Replica 4 is a spare or a learner, and its key has leaked.

Disk, certificate and frames are equal. Entries carry checksums but no signatures, so the sender can make up the promotion.
Only a protocol for Byzantine faults separates the two, and replicas that break the protocol are outside the fault bound.

**Cost.** Removed replicas that have elected a leader, beyond the fault bound, stop only once two members or a voter of
their own log reach them.

**Tests.** `RemovedReplicaScenario.OneSpareCannotStopAReplicaThatHasALeader` and `LeaderAcceptsTheReportsOfTwoUnknownReplicas`,
`RemovedReplicaTest.ResponseOfAnObserverCertificateIsIgnored`, `TlsTest.ObserverIsDialedOnlyOnTheStreamChannel`.

**Later.** The CA can separate the two histories, and [learners' certificates](../../learner-certificates.md) now do.
