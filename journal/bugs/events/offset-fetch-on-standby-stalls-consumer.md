# A consumer with `assign()` never started after the primary had changed

**Found by.** An independent model tester of the event server's fixes, in a campaign with confluent-kafka.

**Symptom.** After a pause of the primary for 4 s, the consumer reported `NOT_COORDINATOR` and received no record. In 0.4.0 that pause leaves
the role with the same instance.

**Cause.** librdkafka 2.0.2 sends `OffsetFetch` to the coordinator that it knows, and does not repeat it after that error. Only a group's member
recovers, by its next join.

**Fix.** From version 2 of the request, an instance that is not the primary answers `COORDINATOR_LOAD_IN_PROGRESS` and closes the connection.
librdkafka then repeats the request and looks up the coordinator. kafka-python sends version 1, and handles `NOT_COORDINATOR`.

**Cost.** One reconnect.

**Test.** `test_consumer_that_knows_the_former_primary_starts_at_its_committed_offset`.
