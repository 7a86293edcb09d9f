# The Python client kept dialing removed replicas

Found by an independent model tester of the client libraries.

**Symptom.** Each failover cost 0.3 s for each removed replica whose address dropped packets.

**Cause.** Its list of replicas only grew.

**Fix.** It skips those that the last serving leader's membership shows as removed. A redirect still leads to them, because
that removal may not be committed.

**Tests.** `test_failover_skips_a_removed_replica`.
