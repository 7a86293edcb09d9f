# The archiver stayed on a lagging observer until the log wrapped

Found by an independent model tester of the operator's tools.

**Symptom.** An observer with a slow link fell behind for 20 s, and the archive lost up to 9,536 entries that healthy
replicas had held.

**Cause.** Only heartbeats were checked for staleness, and a node that keeps receiving entries sends none.

**Fix.** Frames of entries are checked too. When a stale source has no more, the stream probes the others and moves to a
current one. Leaving without a probe would reconnect after each frame if no better source exists; Python, which has no
probes, leaves at most every 2 s.

**Cost.** Up to four short connections every 300 ms while the source is stale.

**Tests.** `FailoverTest.LeavesStaleSourceThatKeepsSendingEntries`, `test_stale_node_that_still_sends_entries_is_left`.
