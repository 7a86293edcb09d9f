# A cut-off replica hid the archive's lag

Found by an independent model tester of the operator's tools. `status` showed 0% while the other replicas recycled the
archive's next entry.

**Cause.** A node whose log had stopped growing computed a lag of 0, and both `status` and the alert take the minimum.

**Fix.** Only a current node reports a lag. The reported index also falls once no archiver has repeated it for 3 s,
since an archive that lost files continues from a lower one.

**Cost.** Without a leader the lag is unknown. The log does not grow then.

**Test.** `ArchiveMonitorTest`, `StatusHealthTest.ReplicaWithoutALagDoesNotHideThatOfTheOthers`.
