# An instance that missed a reset answers the earlier offset (open)

**Found by.** An independent model tester of the event server.

**Symptom.** One instance is stopped while a group is reset on its peer. It then runs alone, and answers the offset before the reset.

**Cause.** It has the same files and gets the same messages as if no reset had happened.

**Attempts.** [A first commit during a partition](group-skips-events-after-failover.md) has the same cause, so four rules were built and run against both tests.
Each then ran on a survivor whose peer was stopped with SIGSTOP, before and after a restart of the survivor. None was kept.

| Rule | First commit | Missed reset | The survivor |
|---|---|---|---|
| No absence of an offset while a peer is unreachable | Passes | Fails | A new librdkafka group received nothing in 12 s. An existing group also waits for a partition without a commit. |
| The same, only for a group without any offset | Passes | Fails | The new group received nothing. |
| No first commit or reset while a peer is unreachable | The commit is refused | The reset is refused | A new group reads, but can never commit, and no group can be reset. |
| No offset at all until each peer has answered | Fails | Passes | After its restart, every group waits. |

**Why no rule between the two instances works.** In a partition, each sees what it would see after the other's death. If a survivor may accept a first commit, and may answer that a group
is new, then one does the first and the other the second. Likewise, a restarted instance cannot tell whether its absent peer accepted a reset. A third party must decide.

**Considered, not built.** With the offsets in the cluster's log, a subscriber's certificate could write to the log, and commits would stop with the cluster.
Answering the earliest offset for an unknown group, or an old end for `latest`, skips nothing, but is another false answer for as long as the peer is away.

**Test.** `test_instance_that_has_missed_a_reset_does_not_answer_the_earlier_offset`, an expected failure.
