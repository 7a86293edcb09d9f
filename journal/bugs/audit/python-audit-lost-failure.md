# With SIGCHLD ignored, a failed Python audit looked complete

Found by an independent model tester of the client libraries.

**Symptom.** `AuditSubscription` and `list_ledger` ended normally with no items for an index that was out of reach.

**Cause.** The exit status of `flatlog` was the only proof of completeness, and `Popen.wait()` returns 0 if the status
is lost, as it is when SIGCHLD is ignored or the application reaps every child.

**Fix.** A listing must end with its total. A subscription needs a real status of 0, or else a completion record on
standard error. Errors are classified by their JSON. The executable writes that record only if
`FLATLOG_REPORT_COMPLETION` is set: an option would fail with older executables, and an unconditional line would disturb
scripts.

**Cost.** With a lost status and an executable of 0.2.0, a complete subscription ends with an error.

**Test.** `test_outcome_is_known_without_an_exit_status` in clients/python/tests/test_audit.py.
