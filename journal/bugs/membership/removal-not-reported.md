# Removed replicas were not always told of their removal

**Found by.** A model that read the [first fix](removed-replicas-elect-leader.md). The tests below reproduced each case. On eight real
processes, the first one gave a balance of 6 instead of 107 before the fix, and `not_leader` after it.

| Symptom | Cause | Fix |
|---|---|---|
| Removed replicas with old disks that knew only the leader's address elected a second leader. | The request had `avoids_leader`, so a leader refused it. | The flag is cleared. |
| The same, if another process had used their addresses shortly before. | A rejected dial suspended reports for 60 s. | The interval is half of `recovery_timeout_ms`. |
| A replica never recorded its removal. | One failed write was final. | It is repeated each second. |
| A founder could be formatted beside a leftover `.removed` file, which blocks the first election. | `format` and `restore` did not look for it. | They refuse, and name the file. |

Two other leads are correct behaviour. A spare is told that it is removed once a higher id has been added: it can never
join, and a snapshot does not show whether it was a member. The explanation now names that case. And after a rollback of
all disks to before a removal, the removed replica blocks every set that includes it, because the members have lost a commit.

**Cost.** A process that has taken over a removed replica's address logs one refused connection per member and second.

**Tests.** `RemovedReplicaScenario.ReplicasAskTheLeader`, `MembersReportSoonAfterAnotherProcessHasLeftTheAddress` and
`OnlyASpareThatCanNeverJoinCountsAsRemoved`; `RemovedReplicaTest.ReplicaLearnsOfItsRemovalFromTheLeader`,
`FailedWriteOfTheRecordIsRepeated` and `FormatRefusesARemovedReplica`.
