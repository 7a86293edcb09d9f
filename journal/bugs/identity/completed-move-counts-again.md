# A completed move counted again after a reboot of an idle cluster

**Found by.** An independent model tester of the fixes for 0.3.0.

**Symptom.** `status` named replicas as moved that had been verified on their hosts.

**Cause.** After a restart, only later entries show that a record is committed, and an idle leader appends one each
minute.

**Fix.** The leader appends a no-op once the record of a move has committed.

**Cost.** One entry per move or rebuild.

**Tests.** `RecoveryRuleScenario.CompletedMoveDoesNotCountAfterARebootOfAnIdleCluster`.
