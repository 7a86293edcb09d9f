# A replica with a corrupt block exited while its only source was paused

Found by an independent model tester of leads from a review.

**Symptom.** It exited after 0.3 s with "which no other node retains", although the paused node did.

**Cause.** One `not_retained` was final, whatever the other nodes did.

**Fix.** It exits only once every other member has answered that it cannot send the entry.

**Cost.** It takes no snapshot until that member returns or is removed.

**Tests.** `FailoverTest.CorruptReplicaWaitsForEveryMemberBeforeItFails`.
