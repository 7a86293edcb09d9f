# A silent watch connection delayed a failover by 1 s

**Found by** an independent model tester of the [fix for false refusals](silent-watch-loses-the-leader.md), which caused it. No release has it.

**Symptom.** A packet filter dropped one TCP connection, a loop's watch of the leader, under 2,000 commands/s. Six seconds later, leadership moved to another replica and back.
The p99 of those two seconds was 931 to 968 ms in three runs, and 3 to 8 ms before that fix. No request failed.

**Cause.** The leader's replies postponed the watch's timeout without a bound, so the dead connection was still open at the next election. If the same replica won, its notice never arrived,
and the loop waited until `retransmission_timeout_ns` after the last reply.

**Fix.** The postponement has its own deadline. A later term, or a refusal as a non-leader, clears it, so an overdue watch connection is replaced at once. The same runs have a p99 of 3 to 6 ms.

**Cost.** Each change of the leader can add one dial for a loop whose notice is overdue. A reply has the same instructions as before.

**Tests.** `OverdueNoticeTest`.
