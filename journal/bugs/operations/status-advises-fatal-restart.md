# `status` advised a restart that left no leader

Found by an independent model tester of the runbook, with deleted files and one or two voters. A voter that is down has the same
effect on three.

**Cause.** The advice was constant, although only a majority of the other voters can rebuild the restarted one.

**Fix.** `status` advises the restart only if that majority works. Otherwise it advises a restore, or waiting for those voters. The
log message and the alert refer to `status`.

**Cost.** None.

**Test.** `DeletedFileTest.StatusAdvisesARestartOnlyIfTheOthersAreAMajority`.
