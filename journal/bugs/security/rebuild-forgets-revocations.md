# A replica served its log to a revoked certificate while it was rebuilt

**Found by.** A known issue of 0.4.0, which an independent model tester reproduced.

**Symptom.** A revoked subscriber read 16,000 commands from a follower whose data directory had been deleted.

**Cause.** The list was only part of the applied state, which a rebuild starts from an earlier snapshot.

**Fix.** A node also stores the list in its state directory, and the list only grows. A node that starts without a log
may still lack revocations, so it sends subscribers, learners and observers only heartbeats until it has applied a
current commit index. A marker file keeps that rule across restarts. Voters are exempt, and so is a sealed node, since
no election or recovery may wait for a list.

**Cost.** A new node serves subscribers only once the cluster has a leader. One sync for each revocation, and one at a
start without a log.

**Tests.** `RevocationTest.ReplicaWithoutDataOrLeaderStillRefusesTheCertificate`,
`NewNodeTest.WithholdsItsLogUntilItHasBeenCurrent`.
