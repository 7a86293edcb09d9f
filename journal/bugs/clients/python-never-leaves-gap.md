# A Python subscriber that accepted gaps got no entries under load

Found by an independent model tester of the gap reports, with a round trip of 120 ms to the leader and one recycled segment per 0.9 s.

**Cause.** The lowest `first_available_index` was 1.3 s old when the attempts on the distant node ended, and each new subscription repeated them.

**Fix.** A subscription that follows an accepted gap asks the node with the lowest index again, if that answer is older than 3 election timeouts.

**Cost.** At most one more attempt per node and pass. The first report can still name a recycled index.

**Test.** `test_reader_that_accepts_gaps_gets_entries_although_the_log_wraps_during_a_distant_attempt`.

**What remains.** A second tester got no entries for 35 s with all three replicas 120 ms away. Asking the other nodes again probably outdates the new
answer too. The expected failure is `test_reader_that_accepts_gaps_gets_entries_from_distant_replicas`.
