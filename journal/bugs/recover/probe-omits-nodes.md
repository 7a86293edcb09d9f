# With over 24 nodes, a probe hid the working voters

Found by an independent model tester of large clusters. `recover` from 28 observers forked a cluster that they still followed.

**Cause.** `ProbeResult` has room for 24 nodes, nearby observers connected first, and the command took the list for complete.

**Fix.** The count and the ids of all reached nodes follow the structure. Replicas come first in the array, which helps a command of 0.4.0. A full array
without a count is no evidence: `recover` refuses, and `backup` warns as for 0.3.0, because it must remain a way to save a stalled node's memory.

**Cost.** A survivor of 0.4.0 that reaches 24 nodes must be restarted with this version before `recover`.

**Tests.** `RecoveryEvidenceTest.ProbeReportsEachOfManyNodes`.
