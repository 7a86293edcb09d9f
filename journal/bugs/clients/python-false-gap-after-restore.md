# Python reported a false gap after a restore

Found by an independent model tester of the streams. A `Subscription` resumed after the restored index, while the replicas were at
`max_subscribers` and an observer had started from a later snapshot. `NotRetainedError` advised skipping 100 retained commands.

**Cause.** The subscription moved to the restored log's first index but kept the nodes' answers about the old one, so the full replicas
counted as lacking the entry.

**Fix.** It discards those answers, as the C++ library does.

**Cost.** It waits for a slot.

**Test.** `test_full_node_is_awaited_at_the_start_of_a_restored_log`.
