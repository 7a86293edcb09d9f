# An earlier commit of a peer whose clock was ahead replaced an acknowledged one

**Found by.** An independent model tester of the event server.

**Symptom.** A group that was reset to event 10 jumped to event 90 when the other instance returned.

**Cause.** The wall time was the only order of commits.

**Fix.** Commits are ordered by the instance's last log index, then by the number of resets at that index, and only then by the
wall time. While a peer is absent, a reset, deletion or first commit waits until the instance is current, so that its index is not
below that of any earlier commit. That costs one heartbeat of the stream. The new fields follow in a second array that 0.4.0
ignores, in the file and in polls. Rejected: the index alone, since an idle log orders nothing; and version vectors with the lower
offset winning, since a peer that returns after a week with one unreplicated commit would rewind the group by a week. Remaining:
with a wrong clock and no entry between two concurrent commits that are both resets or both not, the earlier can win. The group
has then processed the events up to both offsets.

**Test.** `OffsetStoreTest.LogOrdersConcurrentCommitsBeforeTheWallClock`,
`test_instance_that_is_behind_claims_no_end_and_orders_no_reset`.
