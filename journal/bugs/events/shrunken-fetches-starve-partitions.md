# Shrunken fetches served only the first partitions

**Found by.** An independent model tester of [the memory budget](../security/slow-fetches-exceed-memory.md), before a release.

**Symptom.** With 256 partitions, 400 stalled connections and a backlog of 63,000 events, kafka-python got the first event of one partition after 52,288
others. Without the stalled connections it came after 7,419. No event was skipped, but the last partitions would have reached the retention first.

**Cause.** A response of 112 KiB lacks the space for one event of each partition. The server filled it in the request's order, which kafka-python 2.0.2
never changes within a topic. A small `fetch_max_bytes` had the same effect in 0.4.0.

**Fix.** A connection's next fetch starts at the first partition that got nothing. That event now comes after 432 others.

**Cost.** One vector of references for each fetch. The backlog took 30.5 s against 34.5 s, in one run each on a loaded machine.

**Test.** `test_consecutive_fetches_serve_each_partition_although_one_event_fills_a_response`.
