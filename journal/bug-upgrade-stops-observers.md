# An upgrade stopped the observers

Found by an independent model tester of the operator's tools. After the documented upgrade from 0.1.x, every observer
exited, because the members had raised a capacity above its own. An observer that still ran 0.1.2 exited at the new ledger
version. The upgrade campaign had met this, and had been changed to restart observers first.

**Cause.** The leader derived settings from the members alone. Observers do not talk to it.

**Fix.** Before it raises a version or capacity, the leader has a background task ask each observer of its file, and stays
within the lowest answer. The log and `status` name that observer. The request is for the end of the log, on the stream
channel: a node's certificate may not ask for a status. An observer before 0.3 reports no limits, and so holds back every
increase. The campaign has its random order again.

**What remains.** An observer that is down or silent for `recovery_timeout_ms` is not waited for, or a dead host would keep
a full table from growing. It exits when it returns, and names the value that it needs. Incarnation records protect
committed data and do not wait either, so an observer of 0.1.2 cannot install a snapshot once all members are upgraded.

**Cost.** One more sleeping thread on the replicas of a cluster with observers, and up to 0.6 s until a change takes effect.

**Test.** `VersionScenario.RunningObserverHoldsTheVersionAndCapacitiesBack`.
