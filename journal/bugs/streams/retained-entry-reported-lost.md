# A command reported a gap while the node that retained the entry restarted

**Found by.** An independent model tester of the known issues.

**Symptom.** `tail` exited with 3, as for a real gap, and advised a later `--from`. The observer served the entry seconds later.

**Cause.** The libraries tell the two cases apart by `unanswered_node_ids`, but the commands had one exit status and one advice.

**Fix.** While a node that may retain the entry has not answered, the commands and the event server exit with 6, and advise no index.

**Not changed.** The libraries still throw `IndexNotRetained` with those ids. `ClusterUnavailable` would keep a consumer that accepts
gaps from ever continuing while one configured observer is gone.

**Test.** `test_gap_has_its_own_exit_status_while_a_node_may_retain_the_entry`.
