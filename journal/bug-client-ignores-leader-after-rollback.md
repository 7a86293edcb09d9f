# A running client ignored the leader after a rollback of all disks

Found by an independent model tester of the client libraries.

**Symptom.** It reported `not_leader` for good, beside a replica that it described as serving.

**Cause.** It remembered the highest term that had a leader, and took every leader of a lower term for deposed.

**Fix.** A new notice of a serving replica counts unless a connected replica reports a later term. Safety never depended
on the client's choice.

**Cost.** A client that reaches only a deposed leader may send to it until it steps down, and then get `outcome_unknown`
instead of `not_leader`.

**Test.** `ClientFailoverTest.LeaderOfALowerTermIsUsedAfterARollbackOfAllReplicas`.
