# After a pause of the primary, a replaced member could commit

**Found by.** An independent model tester of the event server, with real Kafka clients.

**Symptom.** A commit moved a group back from 29001 to 6001. A second tester saw a group wait 39 s for its former members when an
instance became the primary again.

**Cause.** An instance kept its rank through a pause, and its members through a loss of the role.

**Fix.** A process that has not run for 2 s counts as newly started. An instance discards all members whenever it has not been the
primary, and a group's members when it merges a peer's commit for that group, which covers a partition during which both
coordinated.

**Test.** `test_member_cannot_commit_after_a_peer_has_taken_over`.
