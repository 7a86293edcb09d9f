# A standby with a blocked port stopped all consumers

**Found by.** An independent model tester of the event server's fixes. 0.4.0 does not have it.

**Symptom.** A filter dropped the packets to the standby's Kafka port. kcat and kafka-python then received nothing, although the
primary was healthy. They also stalled if only the primary was filtered: its metadata named no leader and no other broker.

**Cause.** An instance gave up its role to a peer whose polls arrived while its own failed. It cannot know that consumers reach that peer.

**Fix.** The rule is deleted. Such a poll instead marks the peer's offsets as unmerged, unless the instance ranks above the peer's last known
state. So an instance that may miss a first commit makes that group wait, and serves the others.

**Cost.** If the standby cannot reach the primary, both coordinate, as in 0.4.0. That repeats events, and skips none.

**Test.** `test_instance_serves_while_it_cannot_reach_a_peer_that_polls_it`.
