# `recover` refuses an observer with a full volume

Found by an independent model tester of the fixes of `recover`. All replicas were lost, and the surviving observer's volume and log were full.
`recover` refused, and advised a retry after a stalled write.

**Cause.** An observer with unstored entries receives no more, so `recover` cannot tell whether it still has a source that commits.

**State.** The refusal stays, because accepting such an observer can fork a serving cluster. The message now names this cause. The
`backup` and `restore` that it advises recovered every deposit.

**Since 0.4.0.** [A probe and a seal](../../sealing-survivors.md) replace this check and its tests. A stalled or lagging survivor hides no majority, and causes no refusal.
