# An idle observer in a deep chain left a healthy parent

Found by an independent model tester of the stream fixes.

**Symptom.** In a simulated chain of 32 observers, one left its parent without a fault.

**Cause.** Each level added up to one heartbeat interval of staleness.

**Fix.** A node whose staleness exceeds that interval sends other nodes a heartbeat as soon as its freshness has
advanced by half an interval.

**Cost.** Up to about twice the heartbeats between idle observers.

**Tests.** In `FailoverTest`: `LastObserverOfADeepIdleChainIsCurrent`.
