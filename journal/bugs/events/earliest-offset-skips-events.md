# The earliest offset made consumers skip events

**Found by.** An independent model tester of the clients.

**Symptom.** With a newer primary, `kcat -C` and a new group got 50 of the 200 events that its peer retained. A sarama 1.22.1 group got 10 of 110, and
after the retention had passed its offset, 10 of 120,010. No client reported an error.

**Cause.** `ListOffsets` answered the instance's own start. Only a fetch checked for a gap, and sarama skips to the end without one if its offset is below that answer.

**Fix.** The answer is the lowest start of the instance and its current peers, and the fetch then hands over. On a connection that has joined a group whose
offset is below it, the answer is `POLICY_VIOLATION`. sarama uses one connection for both. A tool that resets offsets joins no group.

**Rejected, on paper.** A hand-over at the lookup would let a monitoring tool move all groups after each deletion of a segment. An error in `OffsetFetch` would also
hide the offset from tools, and from consumers that accept the gap with a seek.

**Cost.** A sarama member with a gap in one partition ends its session, and rejoins with the same error until the group is reset.

**Remains.** A client that asks on another connection looks like such a tool. By its source, kafka-go does; it was not run.
`test_member_with_a_gap_does_not_get_the_start_offset_on_another_connection` is an expected failure.

**Tests.** `test_newer_primary_answers_the_start_of_its_peer_and_hands_over_at_the_fetch`, `test_member_with_a_gap_does_not_get_the_start_offset`.
