# `admin drain` counted a voter whose disk was stalled

Found by an independent model tester of the recovery tools. On an idle cluster the drain succeeded, and the permitted
stop ended all commits. `wait-healthy`, `promote` and `remove` judged by the same health.

**Cause.** A stall shows only while a write is pending.

**Fix.** `ClusterOperator::probe_disks` first commits a no-op, and waits until each member has stored it or no longer
counts as working. The leader's guards then decide as before, and no lease needs cancelling. The probe is skipped if the
no-op does not commit, because `remove` must work on a cluster that refuses entries.

**Cost.** One entry and two rounds of statuses per command; beside a stalled disk, `disk_stall_timeout_ms`.

**Test.** `OperationsScenario.GuardsDoNotCountAStalledDiskOfAnIdleCluster`.

**Side effect.** `promote` no longer succeeds in the election timeout after a leader has lost its majority, where the
learner could complete a new one. It waits only for the learner's disk, so that a slow bystander does not delay it.
