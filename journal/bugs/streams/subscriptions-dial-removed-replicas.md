# Subscriptions kept dialing removed replicas

Found by an independent model tester of the clients.

**Symptom.** Each removed replica whose address dropped packets added 0.3 s to a failover: 4.8 s after 14 replacements.

**Cause.** The list of sources only grew.

**Fix.** A notice from a current node removes each replica that is not a member and whose id is below a member's. Such an id is
never added again. A higher one may be a spare, and stays.

**Cost.** It hid entries that only a removed replica retains: journal/bugs/membership/removed-replica-not-asked.md.

**Tests.** `FailoverTest.RemovedReplicaDoesNotDelayAFailover`, `test_removed_replica_is_not_dialed`.
