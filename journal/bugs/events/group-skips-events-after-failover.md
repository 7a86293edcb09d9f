# An instance that had missed a group's commits took the group for new

**Found by.** An independent model tester of the event server, with real Kafka clients.

**Symptom.** The peer was down while a new group committed. It then ran alone, answered that the group had no offset, and the
consumer skipped 100 commands.

**Cause.** A failed attempt to reach the peer counted like a successful one.

**Fix.** Until an instance has merged every peer's offsets since its start, or since a pause of its process, `OffsetFetch` for a
partition without an offset gets `COORDINATOR_LOAD_IN_PROGRESS`. The price: after a restart beside a dead peer, such a group waits
until the peer returns or its `--peer` is removed. What remains: a first commit during a partition between the instances. Waiting
whenever the peer is silent would stop every group with an uncommitted partition at each host failure, and refusing first commits
meanwhile would leave a restarted consumer without an offset too. Only a quorum removes it.

**Test.** `test_group_waits_for_the_instance_that_may_have_its_offset`. What remains is `tests/open_bugs/known/first_commit_in_partition_is_lost.py`.

Before choosing the errors of this and the related fixes, a proxy injected each one for 12 s:

| Request and error | kcat 1.7.1 and librdkafka 2.0.2 | kafka-python 2.0.2 |
|---|---|---|
| `OffsetFetch`, `COORDINATOR_LOAD_IN_PROGRESS` | Retries until it succeeds | Retries |
| `OffsetFetch`, `COORDINATOR_NOT_AVAILABLE` or `NOT_COORDINATOR` | Reports an error, and never starts the partition | Retries |
| `Fetch`, `NOT_LEADER_OR_FOLLOWER` | Retries | Retries |
| `ListOffsets` for a reset, `LEADER_NOT_AVAILABLE` or `NOT_LEADER_OR_FOLLOWER` | Retries | Retries |
| `ListOffsets` for a time, the same errors | Reports an error within 0.2 s | Retries |
| `ListOffsets` for a time, `POLICY_VIOLATION` | Reports an error | Raises |

No client skipped. The second row is why an instance that does not yet know the primary gives the first error, and the fifth is why a lookup waits for 5 s first.
