# An upgrade stopped the observers

Found by an independent model tester of the operator's tools. After the documented upgrade from 0.1.x, every observer
exited, because the members had raised a capacity above its own. An observer that still ran 0.1.2 exited at the new ledger
version. The upgrade campaign had met this, and had been changed to restart observers first.

**Cause.** The leader derived settings from the members alone. Observers do not talk to it.

**Fix.** Before it raises a version or capacity, the leader has a background task ask each observer of its file, and stays
within the lowest answer. The log and `status` name that observer. The request is for the end of the log, on the stream
channel: a node's certificate may not ask for a status. An observer before 0.3 reports no limits, and so holds back every
increase. The campaign has its random order again.

At first, an observer that did not answer was not waited for, so that a dead host could not keep a full table from growing.
One that was down or cut off during the upgrade then exited at its return. It now holds every increase back, as a member
does. An increase needs a restart of each member anyway, at which the table of a dead observer can be deleted.

**What remains.** The leader knows only the observers of its own file. Incarnation records protect committed data and do
not wait, so an observer of 0.1.2 cannot install a snapshot once all members are upgraded.

**Cost.** No version or capacity rises while the leader cannot reach an observer of its file. One more sleeping thread on the
replicas of a cluster with observers, and up to 0.6 s until a change takes effect.

**Tests.** In `VersionScenario`: `RunningObserverHoldsTheVersionAndCapacitiesBack`, `PartitionedObserverHoldsTheVersionBack`,
`StoppedObserverHoldsACapacityBackButNoParameter`. `StatusHealthTest.UnreachableObserverIsNamedOnlyWhileAnIncreaseIsPending`.
