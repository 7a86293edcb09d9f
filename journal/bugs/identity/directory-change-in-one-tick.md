# A deletion in the clock tick of another change waited for the periodic check

**Found by.** An independent model tester, by reading the file check. It was not reproduced on real processes: from Linux 6.13,
the common filesystems give such a change a new timestamp.

**Cause.** The log writer looked up all names only when the directory's change time differed from the one that it had checked. With
coarse timestamps, a segment that was deleted just after that check, in the same tick as an earlier change, left the time equal.

**Fix.** A change time that is less than a tick old is not trusted, so each batch looks up all names until then.

**Cost.** One read of the coarse clock per log write.

**Test.** `ExternalChangeTest.DirectoryVersionRepeatsOnlyAfterTheTickOfItsLastChange`.
