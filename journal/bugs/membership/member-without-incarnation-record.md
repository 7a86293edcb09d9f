# A member of an upgraded or restored cluster had no incarnation record

**Found by.** Two independent model testers, of membership changes and of durability.

**Symptom.** A replica moved before records started, and later returned to its first host. It formed a verified majority
that lacked acknowledged deposits.

**Cause.** Records waited until the leader had heard every member, and a member that was verified before then never got
one.

**Fix.** Rule 6 of [recovery-rules.md](../../recovery-rules.md): the first leader does not wait for founders that it has never
heard, and a verified member without a record gets one. `status` lists the members that lack records.

**Cost.** One entry per member.

**Tests.** `RejoinTest.VerifiedMemberWithoutARecordGetsOne`,
`RecoveryRuleScenario.RestoredClusterRecordsMovesWhileAFounderIsAbsent`, `Mutation.omit_incarnation_records`.
