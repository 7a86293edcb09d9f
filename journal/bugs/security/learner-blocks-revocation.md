# One frame with a learner's key made every revocation fail

**Found by.** An independent model tester of access control.

**Symptom.** After a frame with feature level 2, `admin revoke` failed with `upgrade_incomplete`, also for that key.

**Cause.** The leader and the command believed the version that any member or observer reported.

**Fix.** Only a voter's version prevents a revocation or a drain. The command names any other node that does not
enforce it, as it does for one that is down.

**Cost.** A learner of 0.3.0 skips the entry.

**Tests.** `LearnerCertificateTest.FeatureLevelOfALearnerPreventsNoRevocation`.
