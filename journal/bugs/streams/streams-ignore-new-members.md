# Subscriptions and the archiver never learned of new members

Found by independent model testers of the clients and of the runbook.

**Symptom.** After all members were replaced, the archiver and every subscription tried only the removed ones. `status`
showed no archiver.

**Cause.** The sources were the nodes of `cluster.toml` at the start, and the stream protocol had no membership.

**Fix.** A node sends its leader notice first and on each change, and the stream adds the members. The membership
entries alone would not do, since a consumer may start after them. The archiver reports to the new members, and reads
`cluster.toml` again when no node has served it for 10 s. Another consumer that reaches no node throughout all
replacements gets `ClusterUnavailable` (Python: `last_error`), and must be opened again.

**Cost.** 1.3 kB for each connection. Removed nodes stay in the list.

**Tests.** `FailoverTest.StreamContinuesOnAMemberThatItLearnedOf`,
`test_subscription_continues_on_a_member_that_it_learned_of`.
