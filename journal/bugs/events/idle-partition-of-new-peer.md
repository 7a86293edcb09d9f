# An idle partition of a newer peer had no end, and lost its gap

**Found by.** An independent model tester of the clients, in [the fix for a newer peer](new-peer-reports-false-gap.md), before a release.

**Symptom.** After a takeover, `kcat -e` did not exit. After both peers got new directories, a librdkafka group skipped 10 events without an error.

**Cause.** A partition without an event since the origin got the peer's end as its start, but kept the origin as its end. No consumer reached that end.
`find_end_offsets` searched that range, got an empty slice, and reported its start offset, 0, so the peer stored that the partition never had an event.

**Fix.** Such a partition's range is empty. `find_end_offsets` ignores an empty slice, which a concurrent change of the start can still produce.

**Test.** `EventStoreTest.PartitionWithoutAnEventSinceTheOriginEndsWhereItEndedOnThePeer`.
