# `status` showed a voter as removed before the commit of its removal

Found by an independent model tester of the core.

**Symptom.** After a [removal that could not commit](stalled-leader-accepts-removal.md), the voter's role was `removed`. An operator
could have erased a log that the cluster still needed.

**Cause.** The role came from the last membership in a log, which a later leader can truncate.

**Fix.** In `status` and in the metrics, the role is `removed` only with the `wait_reason` `removed`. Cost: a replica that has not
learned of the commit, as in a partition or with version 0.2.0, keeps the role that it reports itself.

**Test.** `MembershipTest.RoleIsRemovedOnlyAfterTheCommitOfTheRemoval`.

A second tester found that the metrics showed a removed follower as a follower, because its own log lacks the removal. The same test covers that.
