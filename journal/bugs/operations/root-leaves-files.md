# `doctor` or `serve` as root left files that blocked the unit

Found by an independent model tester of a production deployment.

**Cause.** `doctor` created a missing `--directory`, and `serve` a marker and data files, all owned by root.

**Fix.** `doctor` measures in the nearest existing parent. `serve` refuses to run as root if `metadata` belongs to
another user, or the directory of a new node to the user `flatlog`. `doctor` also no longer joins the name `locked
memory compaction` with its value.

**Test.** `StartupTest.RootDoesNotServeAnotherUsersReplica` and `DoctorTest.CreatesNoDirectoryAndSeparatesItsColumns`.
