# One frame with a learner's key made the leader refuse 98% of commands

**Found by.** An independent model tester of access control.

**Symptom.** After a frame that stated a ring of 2 bytes, commands got `ring_full`, also after the key's revocation.

**Cause.** The limit of uncommitted entries followed the smallest ring of all members, and a silent member keeps its
value.

**Fix.** A member with a learner's certificate does not count. No commit needs it, and it counts from its first frame
with the voter's certificate that its promotion requires. A lower bound on the size was rejected: 1 MiB would still
limit a distant quorum.

**Cost.** The leader no longer slows down for such a learner's smaller ring.

**Tests.** `SenderAuthorityTest.RingOfALearnerLimitsCommandsOnlyWithAVoterCertificate` and
`NoFrameWithALearnerCertificateAffectsTermCommitsOrAdmission`.
