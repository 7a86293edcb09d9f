# A running client ignored the leader after a rollback of all disks

Found by an independent model tester of the client libraries.

**Symptom.** It reported `not_leader` for good, beside a replica that it described as serving.

**Cause.** It remembered the highest term that had a leader, and took every leader of a lower term for deposed.

**Fix.** It accepts the lower term once a majority of the voters is connected and no replica reports a later one. Its
sessions then count as expired, because the cluster may grant their ids again. A first version needed no majority and
kept the sessions, so it could not tell a rollback from a deposed leader.

**Cost.** None. A rollback that lowers no term stays invisible to a client, and the Python client does not compare
terms.

**Test.** `ClientFailoverTest.LeaderOfALowerTermIsUsedAfterARollbackOfAllReplicas`.
