# `allow-bare-majority` skipped a voter that `admin replace` had added

Found by an independent model tester of the recovery tools. The command exited with 0, and the cluster stayed without a
leader.

**Cause.** It took its recipients from the operator's file.

**Fix.** It sends the permission to every replica that answers a round of statuses, which includes the members that only
the answers name, and it names the voters that it missed.

**Cost.** One more round trip.

**Test.** `ReplacementTest.WritesTheClustersCapacitiesAndEachMembersOwnTable`.
