# An error in one partition made kafka-python skip the events of others

**Found by.** An independent model tester of the event server, with real Kafka clients.

**Symptom.** A group never received 21 intact events, and committed an offset after them.

**Cause.** The client advances its positions while it collects buffered records, and discards them when it meets an error.

**Fix.** `FetchErrorGate` never sends records and such an error together. That alone is not enough, by the client's code: it
fetches the failing partition while it still has records of the last response, and meets the error while collecting those. So the
error also waits until the client has fetched each of those partitions again, or has sent as many fetches as it got records, which
bounds the wait for a paused partition. Errors then alternate with records, so the other partitions continue. Records that a
client buffered on an earlier connection are not covered.

**Test.** `test_gap_in_one_partition_makes_kafka_python_discard_no_records_of_another`.
