# The advice at a gap deleted the only copy of the entries

Found by an independent model tester of the streams. `IndexNotRetained` said to start the stopped node and read again. That node
installed a snapshot at its start, because the others had recycled its next entry, and discarded its log.

**Cause.** The advice held only for a node that can still catch up by entries.

**Fix.** The errors and docs/consuming.md say to start it cut off from the other nodes.

**Cost.** None.

**Tests.** `test_error_names_the_node_that_stays_stopped` checks the text. `RetentionScenario.ReplicaThatRestartsIsAwaited` already followed the new advice.
