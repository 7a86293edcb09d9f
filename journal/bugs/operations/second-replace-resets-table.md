# A second `admin replace` made up a table for the first new replica

Found by an independent model tester of the recovery tools. The runbook had that file copied to every node, after which
the replica looked for its data outside its volume.

**Cause.** The first command left the operator's file unchanged, and the second derived a missing table from the
member's address and site.

**Fix.** The command appends the new table to `--config`, and refuses while that file lacks a member's table. `status`
names such members. The runbook has only the table copied to the other nodes, whose files may differ in other keys.

**Rejected.** Fetching each table from its node needs a new request, and fails for a node of 0.4.0 and for the lost one
that is being replaced.

**Test.** `ReplacementTest.WritesTheClustersCapacitiesAndEachMembersOwnTable`.
