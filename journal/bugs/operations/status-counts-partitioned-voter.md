# `status` counted a partitioned voter toward a rebuild

Found by an independent model tester of the backup tools. Two of three voters had deleted files, and one of them was partitioned.
`status` advised a restart. After that of the other one there was no leader.

**Cause.** A voter with a deleted file is never a working voter, so the advice counted each one that answered `status`.

**Fix.** It counts only if the leader hears it and it follows that leader. Otherwise the warning names the partition too.

**Cost.** `status --json` has the new key `answering_members`.

**Test.** `DeletedFileTest.StatusCountsNoPartitionedVoterTowardARebuild`.
