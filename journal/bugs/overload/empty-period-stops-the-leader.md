# A period without a completion stopped the leader

**Found by** the simulator, once its options were drawn independently. The leader ended with SIGFPE. No release had the bug.

**Cause.** `QueueMonitor::finish_period` divided by the period's completions. The leader could measure a request that an earlier sample had already counted, and then reported a count of 0. The library always reported 1.

**Fix.** `QueueMonitor` is deleted, with [the control that used it](limits-slower-than-the-interval.md). Its successors divide only in floating point, and by durations above 0.

**Test.** The seed was 20050437. The code no longer exists, so it has no test of its own.
