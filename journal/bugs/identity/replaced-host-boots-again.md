# A replaced host that booted again forked or slowed the cluster

**Found by.** An independent model tester of durability.

**Symptom.** In a site that was cut off, `status` advised a bare majority, which served an old balance. Beside its
successor, the second process cost one run 89% of its throughput.

**Cause.** After a reboot, nothing showed that the host had been superseded. And each new peer connection replaced the
previous one with the same replica id.

**Fix.** Rule 4 of [recovery-rules.md](../../recovery-rules.md) refuses the bare majority, and `status` reports
`returned_replica` without advising one. Each peer connection starts with a process id, and a replica reads only the
process that it has dialed. The other connection is left open and unread, because a closed one would be redialed every 5
ms. The second process does not exit: its service manager would restart it, and its peers log the error.

**Cost.** 32 bytes in each direction per peer connection.

**Tests.** `RecoveryRuleScenario.ReplacedHostThatBootsAgainCompletesNoBareMajority`,
`HostMoveTest.SecondProcessOfAReplicaIsIgnored`, `RecoveryAdviceTest`.
