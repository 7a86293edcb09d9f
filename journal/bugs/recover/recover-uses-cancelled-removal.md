# `recover` counted the voters of a cancelled removal

Found by an independent model tester of the operator's tools. A leader of four voters stored a removal and crashed, and its successor committed other entries. After the loss of two voters, `recover` counted the survivors as two of three, and refused.

**Cause.** The [choice of the latest membership](recover-uses-outdated-membership.md) accepted every log that was long enough.

**Fix.** It ranks a log last if its uncommitted entries contradict an applied entry, or end in an earlier term than another log's.

**Cost.** Each poll of the check also reads the replicas' uncommitted entries.

**Test.** `OperatorCommandTest.RecoverIgnoresACancelledRemoval`.
