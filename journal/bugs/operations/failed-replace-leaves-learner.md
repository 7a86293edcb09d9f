# `admin replace` added a learner whose files it could not write

Found by an independent model tester of [concurrent replacements](concurrent-replace-shares-id.md). With the CA on a
read-only volume, the command failed after it had added the learner. No file had that learner's table, so every other
replacement was refused.

**Cause.** That fix moved the writes after the addition, and checked only that the CA could be read.

**Fix.** The command first checks that it can write to the TLS and output directories. A full disk can still end it at
that step, and a repeat then resumes.

**Test.** `ReplacementTest.AddsNoLearnerWhoseCertificateItCannotWrite`.
