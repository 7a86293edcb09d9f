# A stale node made every start by time report a false gap

**Found by.** An independent model tester of the clients.

**Symptom.** While an observer lagged by a whole log, `tail --from TIME` exited with 3 for a time of one second ago.

**Cause.** Only that observer had index 1, so the binary search took its commit index for the end of the log.

**Fix.** The upper bound includes the commit index in the current nodes' `not_retained` answers, which precede a stale node's turn.

**Test.** `test_start_by_time_passes_the_end_of_a_stale_node`.
