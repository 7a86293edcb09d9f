# Each frame with a learner's key and a higher term deposed the leader

**Found by.** A known issue of 0.4.0, which an independent model tester reproduced.

**Symptom.** Ten frames caused ten elections.

**Cause.** A leader adopted the term of every response.

**Fix.** A leader adopts a learner's term only if it is reported again 60 s after the first such frame of its own term.
Never adopting it was rejected: a learner can have a term that no voter has, as after a rollback of their disks, and
would then refuse every leader.

**Cost.** Such a learner waits for a minute. A stolen key still causes one election a minute, and its commit notices
still delay a recovery, which must not ignore a later log.

**Tests.** `SenderAuthorityTest.LearnerCertificateDeposesALeaderOnlyAfterAMinute`.
