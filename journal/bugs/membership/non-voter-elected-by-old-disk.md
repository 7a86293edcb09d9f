# A candidate that was no voter could be elected by one old disk

**Found by.** An independent model tester of membership changes, in its model of the protocol.

**Symptom.** A learner or a removed leader with a single voter in its log won with that voter's old disk. It was not
seen on real processes.

**Cause.** The exemption for one voter applied to any candidate.

**Fix.** Rule 1 of [recovery-rules.md](../../recovery-rules.md) and rule 3: the voter itself must be verified or have a
permission. A fixed membership has no learner, and only a voter can append it.

**Cost.** One or two voters need `allow-bare-majority` after each reboot, until `fix-membership`.

**Tests.** `RecoveryQuorumTest.LearnerIsNotElectedByASingleVoterThatRebooted`.
