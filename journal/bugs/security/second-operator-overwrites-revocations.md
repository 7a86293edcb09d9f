# A second operator's file `revocations` erased the first's

A lead from reading the manual, reproduced on real processes. Two operators with their own `tls_directory` each revoked
a certificate, and copied the file as documented. The machines then had only the second revocation, so a subscriber
that restarted would have trusted the first key again.

**Cause.** `admin revoke` added only its own revocation to the file.

**Fix.** It reads the cluster's whole list with the request `get_revocations`, and merges that. It asks the replica that
committed the entry, since a learner's key could pose as the leader of a round of statuses, and forge revocations. A
leader of 0.4.0 refuses the request, and the command warns.

**Limit.** A file that was written earlier can still be copied over a later one. A repeat of the command updates it.

**Tests.** `RevocationTest.FileOfASecondOperatorHasTheRevocationsOfTheFirst` and
`OperationsScenario.RevocationReturnsAListOfSeveralReplies`.
