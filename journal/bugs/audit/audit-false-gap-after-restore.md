# An audit reported a false gap after a restore

Found by an independent model tester of the streams. `tail --results` resumed after the restored index, while the replicas were at
`max_subscribers`. It named an observer's later snapshot as the first available index, which skips 100 retained commands.

**Cause.** The search for the oldest snapshot [waits for no full node](full-observer-blocks-audit-error.md), but it also decided
whether the audit continues in the restored log.

**Fix.** If the restored log's first entry is retained, the audit first asks for exactly the restored snapshot, and waits for full and
silent nodes.

**Cost.** It waits for a slot, and reports the cluster as unavailable meanwhile.

**Test.** `AuditFaultTest.AuditAfterTheRestoredIndexWaitsForAFullReplica`.
