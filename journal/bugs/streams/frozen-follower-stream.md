# Consumers stayed on a follower whose log had stopped

Found by two independent model testers.

**Symptom.** On a follower with a hung disk, or one that was being rebuilt, subscribers and observers got nothing and no
error.

**Cause.** `staleness_ns` was 0 whenever a node knew a leader's id and was not fetching.

**Fix.** A follower is up to date as of the arrival of the last leader's commit index that its log has reached, and only
with a committed entry of that term. An observer counts entries once its sequencer has them, not when they are queued.
Consumers leave a node that stays behind their position, and return to none that is.

**Cost.** `staleness_ns` is rarely 0, so the tools of version 0.2 take a 0.3 cluster for one without a leader.

**Tests.** `StreamScenario.ConsumerLeavesAFollowerWhoseLogHasStopped`.
