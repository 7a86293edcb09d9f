# An idle leader could not transfer to a distant voter

**Found by.** An independent model tester of the [deadline of TimeoutNow](resumed-target-deposes-leader.md).

**Symptom.** With a round trip of 110 ms and the default election timeout of 100 ms, all 6 transfers of an idle cluster failed. They succeeded under load, and before that deadline existed. The manual advises a longer timeout there.

**Cause.** The target obeys only if the deadline is more than a round trip away. Under load, the deadline grows with the time of the last write. An idle leader waits for none.

**Fix.** That time counts as at least the target's round trip.

**Cost.** If that target fails at that moment, the leader refuses commands for two of its round trips, as it does under load.

**Test.** `SlowMinorityScenario.IdleLeaderTransfersToAVoterWhoseRoundTripExceedsTheElectionTimeout`.
