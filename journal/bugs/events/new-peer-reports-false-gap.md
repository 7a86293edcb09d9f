# A newer peer reported a gap to a group that had read everything

**Found by.** An independent model tester of the event server, with real Kafka clients.

**Symptom.** After a takeover, a quiet partition got `POLICY_VIOLATION` at every fetch, also after the first instance returned.

**Cause.** A new directory started every partition at its first index, but a committed offset follows the partition's last event.

**Fix.** An instance asks its peer where each partition ended at that index, and stores the answer in `origin`. A primary that
meets a gap also gives up its role if a current peer retains that offset. Empty batches that advance consumers were rejected:
kafka-python 2.0.2 indexes the last record of each response.

**Test.** `EventStoreTest.NewStoreHasAGapExactlyBeforeThePeersEndOffsets`,
`test_new_peer_has_a_gap_only_where_no_instance_has_the_events`.
