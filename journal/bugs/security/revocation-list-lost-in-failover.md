# `revoke` wrote an incomplete file if the leader failed

Found by an independent model tester of the operator's commands. In 2 of 8 runs with a failover, the file `revocations` lacked other operators' entries, and the warning asked for a leader of 0.5.

**Cause.** The command asks only the leader that committed its entry for the list, because that node has shown a voter's certificate.

**Fix.** Without a list, it commits the entry once more, and asks that leader. After a second failure it still writes its own entry, and warns.

**Cost.** One more entry under a leader of 0.4.0.

**Test.** `OperationsScenario.RevocationReturnsTheListIfTheLeaderCrashesAtAnyStep`.
