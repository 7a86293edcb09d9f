# `admin replace` wrote capacities with which no replica could run

Found by an independent model tester of a production deployment. After a capacity increase, the new replica exited at
its start.

**Cause.** The command copied the operator's file, which the increase had not changed.

**Fix.** `list_outdated_settings` compares a file with the leader's settings. `replace` writes the leader's values,
except where the file has a higher capacity, and both it and `status` name each difference.

**Cost.** A file in which a value changes loses its comments. Keys that the leader does not report, such as
`recovery_timeout_ms`, are still copied.

**Test.** `ReplacementTest.WritesTheClustersCapacitiesAndEachMembersOwnTable`.
