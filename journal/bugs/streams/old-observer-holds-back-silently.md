# `status` did not name an old observer that held a capacity back

Found by an independent model tester of upgrades: `max_sessions` was raised on all nodes, and `status` only advised doing so.

**Cause.** `status` compared the observer's configured values, but the leader learns none from an observer before 0.3.

**Fix.** While an increase is pending, `status` names every such observer. It has no cost.

**Test.** `StatusHealthTest.OldObserverIsNamedOnlyWhileAnIncreaseIsPending`.
