# A periodic subscriber learned of an outage a minute late

Found by an independent model tester of the consumer fixes.

**Symptom.** The only running replica answered `not_retained`. A subscriber that read every 8 s got `ClusterUnavailable` after 66 s
instead of 17 s.

**Cause.** So that this error would not preempt the report of a gap, a pause counted as 1 s after any `not_retained`. That included the
waits without a limit, which end in no such report.

**Fix.** Pauses count in full. The error is deferred only during the limited wait for a stopped node, or for a silent one that has not
answered in this outage.

**Cost.** If a node first refuses a connection and then goes silent, a periodic reader may get `ClusterUnavailable` before the gap.

**Test.** `PeriodicReaderTest.PausesCountTowardsTheUnavailableTimeoutWhileAReplicaIsAwaitedWithoutALimit`.
