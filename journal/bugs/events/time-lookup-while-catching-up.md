# An instance that was catching up answered that a time had no event

**Found by.** An independent model tester of the event server, with real Kafka clients.

**Symptom.** `offsets_for_times` returned -1, which clients take as the end, so 20 events were skipped.

**Cause.** `ListOffsets` answered from the stored events.

**Fix.** A time without an event is answered only once the instance has been up to date since the request arrived, which costs one
heartbeat of the stream, and after 5 s gets `LEADER_NOT_AVAILABLE`. The latest offset may be 1 s old: an earlier end skips
nothing, and librdkafka asks for one partition at a time, so 256 partitions would have waited for 256 heartbeats.

**Test.** `test_instance_that_is_behind_claims_no_end_and_orders_no_reset`.
