# An interrupted `restore` could not be repeated

**Found by.** An independent model tester of the fixes for 0.3.0.

**Symptom.** The second attempt was refused with "already formatted or restored".

**Cause.** `restore` had begun to refuse its `.formatted-*` files, but still wrote them first.

**Fix.** It writes them last. `.restore-intent` already keeps an interrupted restore from becoming an empty cluster.

**Cost.** None.

**Tests.** `FormatGuardTest.SecondRestoreIsRefused`.
