# A failed copy of a damaged file left the archive's volume full

Found by an independent model tester of the fix that added the copy.

**Cause.** The archiver exited without removing its partial copy.

**Fix.** It removes it. It still needs space for that file to pass the gap.

**Test.** `UnsyncedDamageTest.FailedCopyIsRemoved`.
