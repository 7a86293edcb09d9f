# A client forgot configured replicas that were not yet members

Found by an independent model tester of the request path.

**Symptom.** A client that was cut off while all members were replaced got `not_leader` for good, although its
`cluster.toml` listed the new ones.

**Cause.** The leader's first notice dropped the watch of every replica that was no member, and only another notice
could bring one back.

**Fix.** While there is no leader, every configured replica is watched. Keeping only the ids above `highest_used_id` was
rejected, because a notice can have a membership that is never committed.

**Cost.** During a failover, the client also dials removed replicas that its file still lists.

**Test.** `ClientFailoverTest.ConfiguredReplicaIsFoundAfterAllKnownMembersWereReplaced`.
