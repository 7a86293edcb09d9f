# A corrupt header of an unneeded segment passes the check, and can damage a start

**Status.** Open.

**Found by.** A model's comparison of the check after external writes with the rules of recovery. It is shown only on the
simulated disk.

**Symptom.** Another program corrupts the first header of a free or covered segment, and the node shows no warning. If the
host reboots while the log ends exactly with a full segment, and before that file is reused, the replica is damaged and
must be rebuilt. No entry is lost.

**Cause.** Without a marker, recovery cannot tell that file from one that continued the log (`find_erased_segment`). The
check accepts it, because at every other end of the log the start does too.

**Why it is not fixed.** Counting the file as deleted would stop a sole voter until a restart, in exchange for a window of one batch
per segment. Rewriting the header would fix it, but only the disk thread may write a segment that it can allocate, and it
has no such operation.

**Test.** `ExternalWriteTest.KnownIssueCorruptHeaderOfAFreeSegmentIsDamageAfterARebootAtARollover`.
