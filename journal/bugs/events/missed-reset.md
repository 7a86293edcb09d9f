# An instance that missed a reset answers the earlier offset (open)

**Found by.** An independent model tester of the event server.

**Symptom.** One instance is stopped while a group is reset on its peer. It then runs alone, and answers the offset before the reset.

**Cause.** It has the same files and gets the same messages as if no reset had happened.

**Considered, not built.** Each rule that removes the answer breaks another promise:

| Rule | What it breaks |
|---|---|
| Refuse a reset while a peer is absent | A reset during an outage, which 0.4.0 acknowledges and [a test requires](wall-clock-reverts-committed-offset.md). An instance with an outdated offset also takes some resets for progress. |
| Answer no offset until each peer has answered | Every group would stop when an instance restarts beside a lost peer. |
| Keep the offsets in the cluster's log | A subscriber's certificate could write to the log, and commits would stop with the cluster. |

The same holds for [a first commit during a partition](group-skips-events-after-failover.md). Two instances have no quorum.

**Test.** `test_instance_that_has_missed_a_reset_does_not_answer_the_earlier_offset`, an expected failure.
