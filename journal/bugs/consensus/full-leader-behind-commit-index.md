# A leader with a full log stayed behind its followers' commit index

**Found by.** The simulator's seed 700284, and a model that then read the code.

**Symptom.** A replica restarted with a full log, recovered the commit index 229, and won an election. Its followers had applied 234. One of them was
unverified, so the term's first commit needed the leader's own log, and the cluster never served again.

**Cause.** Only a confirmed snapshot frees a log. A result notice needs a majority with the leader's checksum, and the leader could not apply the entries
230 to 234 without a commit. It adopted a follower's commit index only if that follower's log was full.

**Fix.** It does so also while its own log is full. An entry that a follower has applied, and that matches the leader's log, is committed.

The same rule accepted a learner's response. Whoever held a learner's key could so have made the leader commit entries that no majority stored. It now
accepts only a voter's.

**Tests.** `CommitTest.LeaderWithAFullLogAdoptsTheCommitIndexOfAVoter` and `LeaderDoesNotAdoptTheCommitIndexOfALearner`.
