# Replicas saved a diverged state after a restart

Found by an independent model tester of the core. All three replicas restarted with a changed rule that affected only the
last command. Each saved a snapshot 120 ms before it applied the record that contradicted it, so the previous executable
no longer repaired the cluster.

**Cause.** A restarted replica knows its last result record to be committed only after an election, and a snapshot may be
due at once.

**Fix.** Recovery applies all committed entries, and compares its results with the records in the rest of the log, before
the snapshotter starts. A record need not be committed for that: it states what a majority computed for entries that are.
Publishing only confirmed snapshots would cover a replica that lacks the record too, but a full log needs a snapshot before
it can store one. Such replicas are a minority, and are rebuilt. An embedded state machine now
[waits for the record](unconfirmed-snapshot.md) while its log has space.

**Cost.** None.

**Test.** `DivergenceScenario.RestartComparesWithTheLastRecordBeforeAnySnapshot`.
