# A distant consumer was told to skip retained entries

Found by an independent model tester of the clients.

**Symptom.** Beside a new observer, and 160 ms from the replicas, a consumer got `IndexNotRetained` for entries that
every replica had.

**Cause.** One `not_retained` decided after the first pass, in which the replicas' handshakes had timed out.

**Fix.** A connection that timed out stays open in the background, and serves the stream if it answers. The error waits
until the node has been silent for 5 s, and names it. No wait can tell a slower node from a dead one.

**Cost.** The error takes 5 s longer while a node is silent.

**Tests.** `FailoverTest.SlowNodeThatRetainsTheEntryServesIt`,
`test_slow_node_is_awaited_instead_of_reporting_not_retained`.
