# Old disks elected a leader although followers of the real one could reach them

**Found by.** A model's review of the fault bound, which had been narrowed to exclude this history. The simulator reproduced it.

**Symptom.** Voters {1, 2, 3} grew to seven while 3 was down. Replicas 1 and 2 rebooted with old disks and configurations.
Leader 4 could not reach the three, but 5, 6 and 7 could. The three elected a second leader.

**Cause.** A recovery set waits for pre-votes with a later log, and a replica that has a leader sends none.

**Fix.** A leader reports that a voter does not answer. Its followers then send their last committed entry id to the other
voters, where it counts like a pre-vote. Every leader must have that entry, so the notice blocks no legitimate election. It gets
a response, because a connection without one is redialed.

**Cost.** Two frame types and a header flag. While a voter is silent, four small frames a second between each two followers, by default.

**Test.** `RecoveryRuleScenario.OldDisksThatOnlyTheFollowersReachElectNobody`.
