# Each new Python subscription waited again for a silent removed replica

A model's lead, which saw 6.8 s for each gap. It was reproduced with scripted nodes.

**Cause.** A subscription after an accepted gap [inherits the failure times](python-repeats-gap-wait.md) of the nodes that the
error names. A removed replica is awaited if it is silent, but never named.

**Fix.** The subscription inherits the times of all silent nodes.

**Cost.** As for a member, a removed replica that has returned gets one attempt. The first gap, and a retry at the same index, still
wait in full, because [it may have the only copy](../membership/removed-replica-not-asked.md).

**Test.** `test_subscription_after_an_accepted_gap_does_not_wait_again_for_a_removed_replica`.
