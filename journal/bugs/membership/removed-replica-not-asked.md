# "No longer retained" while a removed replica ran and had the entry

Found by an independent model tester of the streams. After all members had been replaced by ones that started from a snapshot,
`tail` and the Python client reported a gap below that snapshot, and advised skipping it. The removed replicas still served it.

**Cause.** The fix of journal/bugs/streams/subscriptions-dial-removed-replicas.md forgot a removed replica for good.

**Fix.** Removed replicas are left out of a failover only. They are asked again after a pass in which a node lacked the entry and none
sent it, and in a snapshot download.

**Cost.** A removed replica whose address drops packets delays the report of a gap by 5 s, like a silent member.

**Tests.** `FailoverTest.RemovedReplicaServesWhatTheMembersLack`, `test_removed_replica_serves_what_the_members_lack`.
