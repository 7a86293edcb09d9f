# One frame from a non-member stopped a restored replica

**Found by.** An independent model tester of earlier fixes.

**Symptom.** A replica without a leader exited after an append request with a spare's key and another restore
fingerprint.

**Cause.** The fingerprint was checked before the sender's authority.

**Fix.** Only a voter of the replica's own membership makes it exit. It ignores and logs any other sender.

**Cost.** A wrongly restored replica that hears only voters that joined later keeps running, with an error in its log.

**Tests.** `SenderAuthorityTest.OnlyAVoterStopsAReplicaWithAnotherRestoredState`.
