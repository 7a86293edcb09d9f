# A peer with a stalled disk missed commits without an alert, and named a dead primary

**Found by.** An independent model tester of the event server.

**Symptom.** 15 s after the primary was killed, the peer still named it as the leader. With a stalled primary, commits were never
answered.

**Cause.** The thread that tracked the peer also wrote the offsets.

**Fix.** `OffsetStore` has a writer thread, and a poll acknowledges only what it has written. An overdue acknowledgement counts in
`events_unreachable_peers`. An instance whose write has taken or failed for 3 s ranks below the others, and answers its waiting
commits with `NOT_COORDINATOR`.

**Test.** `test_instance_that_cannot_store_offsets_is_reported_and_gives_up_its_role`.
