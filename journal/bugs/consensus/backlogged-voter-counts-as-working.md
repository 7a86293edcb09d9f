# A voter with a long apply backlog counted as working

**Found by.** An independent model tester of slow state machines.

**Symptom.** One voter of three was 18 s behind with an embedded state machine. `status` listed three working voters, and the removal of
the other follower was accepted. After that removal, or a stop, no reply arrived for over 8 s.

**Cause.** Replies need a majority's results, but `status`, removals and promotions considered only stored entries.

**Fix.** All three use `Replicator::is_working`, which also measures how long after the leader a member applies an entry. A delay from the
commit would refuse changes where all replicas are equally slow. The limit is `disk_stall_timeout_ms`, or `election_timeout_ms` if that
is larger, because a sample includes a round trip.

**Cost.** A restarted voter counts only once it has applied its backlog. The rule holds for built-in state machines too, whose next leader
needs a majority's results once. A voter of version 0.2 reports no applied index, and counts as before.

**Tests.** `ApplyBacklogTest.VoterWithABacklogDoesNotCountAsWorking`, `LearnerIsPromotedOnlyAfterItsBacklogEnds` and
`VoterCloseToASlowLeaderCountsAsWorking`.
