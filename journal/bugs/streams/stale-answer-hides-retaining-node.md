# An old "stale" answer hid a node that retained the entry

Found by an independent model tester of the streams. A consumer polled without a leader and was then paused. Replica 3 stored 2,000
more commands and stopped, and the other logs wrapped. `tail` and Python reported "no longer retained" and named no unanswered node.

**Cause.** A node that was stale, unreadable or corrupt counted as lacking the entry until some node served the stream.

**Fix.** Only `not_retained` is final. The other answers expire at the node's next attempt, and whenever another node first answers
`not_retained`; the same pass then asks again. Expiry at the end of a pass would not suffice, because a consumer can pause within one.

**Cost.** Up to one more request to a stale node for each node that has recycled the entry, and 5 s if it has stopped.

**Tests.** `FailoverTest.NotRetainedNamesAStoppedNodeThatWasStaleEarlier`, `test_node_that_could_not_serve_before_the_gap_is_awaited`.
