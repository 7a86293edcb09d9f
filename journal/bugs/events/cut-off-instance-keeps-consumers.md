# Consumers without a group stayed on an instance that was cut off

**Found by.** An independent model tester of the event server, with real Kafka clients.

**Symptom.** kcat received nothing for 282 s after the peer had taken over.

**Cause.** A former primary answered fetches with empty successes.

**Fix.** `Fetch`, also while it waits, and `ListOffsets` get `NOT_LEADER_OR_FOLLOWER` unless the instance is the primary.

**Test.** `test_member_cannot_commit_after_a_peer_has_taken_over`.
