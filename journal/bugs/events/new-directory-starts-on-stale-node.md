# A new event directory started on a stale node's entries, and could never continue

**Found by.** An independent model tester of the clients.

**Symptom.** While an observer lagged by a whole log, a new instance published its 111 entries, and then exited with 3 at every start.

**Cause.** The directory was committed to the first entry that any node served, also if no node continued that node's log.

**Fix.** Without `--from`, a new directory first asks for its start as an observer does, which takes no entry from a stale node
once another has recycled it. It starts lower only if the archives reach the entries of the current nodes.

**Cost.** One more subscription at the first start.

**Test.** `test_new_directory_does_not_start_on_a_stale_node`.
