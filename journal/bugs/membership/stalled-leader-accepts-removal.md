# A leader with a stalled disk accepted a removal that stopped the cluster

Found by an independent model tester of the core.

**Symptom.** One of three voters was down, and the leader's disk was stalled. The removal of the stopped voter was appended, and never
committed. Every later majority needed the stalled disk, so neither that voter's return nor a new disk ended the outage.

**Cause.** The test for a working majority always counted the leader. For the other changes, it counted stalled followers too.

**Fix.** No voter with a stalled disk counts, in any change. Cost: a change is refused during a write that exceeds
`disk_stall_timeout_ms` on a disk that the new majority needs. A stall that is not yet detected is like a failure after the change.

**Test.** `MembershipScenario.ChangeWhoseMajorityNeedsAStalledDiskIsRefused`.
