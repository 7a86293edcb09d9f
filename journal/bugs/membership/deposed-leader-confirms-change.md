# A deposed leader confirmed a membership change that had been reversed

**Found by.** An independent model tester, by reading the code.

**Symptom.** A leader that was cut off could answer `ok` to the promotion of a voter that its successor had already
removed.

**Cause.** A change that the leader's log already had was answered at once, without a quorum.

**Fix.** Such a request appends a no-op, and is answered when that commits.

**Cost.** One entry per repeated request, and `busy` while the log is full.

**Tests.** `RecoveryRuleScenario.DeposedLeaderDoesNotConfirmAChangeThatWasReversed`.
