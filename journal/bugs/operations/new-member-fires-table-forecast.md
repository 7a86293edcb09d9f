# A new member fired `FlatlogTableFillsSoon`

Found by an independent model tester of a production deployment.

**Cause.** The rule took the derivative of each node's usage, which rises from 0 while a node catches up.

**Fix.** Two recording rules follow the serving leader, which is always current. A maximum over all nodes would dip
during a restart of all of them.

**Cost.** The alert has no `instance` label, and its history begins when the rules are loaded.

**Test.** `alerts_test.yml`.
