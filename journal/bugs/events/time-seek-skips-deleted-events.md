# A seek to a time before the retained events skipped the deleted ones

**Found by.** An independent model tester of the event server, with real Kafka clients.

**Symptom.** `kcat -o s@T` printed 25,000 of 48,000 events, and exited with status 0.

**Cause.** Only fetches compared their position with the retained range.

**Fix.** The lookup is a gap if the partition has lost an event and the time is not after the entry before the retained range. The
times of deleted events are not stored, so a quiet partition gets the error although its last deleted event may be earlier.

**Test.** `test_new_peer_has_a_gap_only_where_no_instance_has_the_events`.
