# A member that was stopped for a rollback counted as upgraded

Found by an independent model tester of the ledger. Of five replicas, four were upgraded, one of those was stopped to
return it to 0.1.2, and the fifth was upgraded. The leader logged the new capacities, and 0.1.2 could never start again.

**Cause.** Capacities, parameters and the feature level came from each member's last message, however old. Only the
state machine's version required a report of the last 300 ms, which a quick restart of the last member could also beat.

**Fix.** Each member's message must be recent, and must not precede the last change that any member reported. So there
was a time at which all ran with those values. A new cluster's first settings and incarnation records do not wait.

**Cost.** New settings take effect up to one election timeout later.

**Tests.** `VersionScenario.MemberThatIsStoppedForARollbackHoldsACapacityBack`,
`FeatureLevelTest.MemberThatIsStoppedForARollbackHoldsIncarnationRecordsBack`.
