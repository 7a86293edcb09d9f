# Admin commands still waited for a disk that could not change their outcome

Found by an independent model tester of the [first correction](probe-waits-for-unrelated-disk.md). With
`disk_stall_timeout_ms = 30000`, the drain of a healthy voter timed out beside a learner's stalled disk, or one stalled
voter of five. It had succeeded in 0.4.0.

**Cause.** The probe selected every other member, and waited for all of them.

**Fix.** `drain` and `remove` select the other undrained voters, and end the wait once the majority that they need has
stored the no-op. `wait-healthy` selects the voters, and `replace` and `switch-site` also their new replicas.

That alone would let two concurrent drains of five voters each count the other's replica in the probe, while the leader's
guard counts the stalled one. So after its commit, a drain waits until a majority of voters that are still undrained has
stored the no-op. Both then fail, and keep their leases, since an earlier call may have let that replica be stopped.

**Cost.** A drain takes one more round of statuses.

**Tests.** In `OperationsScenario`: `GuardsDoNotWaitForALearnersStalledDisk`,
`GuardsWaitForAStalledVoterOnlyIfTheOthersAreNoMajority` and `ConcurrentDrainsDoNotCountAStalledVoter`.
