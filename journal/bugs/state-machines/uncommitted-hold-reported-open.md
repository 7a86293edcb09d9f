# A query reported an expired hold as open if the hold was uncommitted

A lead of an independent model tester of the core.

**Symptom.** With commits of 30 ms, a `get_hold` sent 20 ms after a hold with a timeout of 1 ms said `open`, 10 times of 10.

**Cause.** The [query's deadline](overdue-hold-reported-open.md) was read only at its admission, when the applied state lacked the
hold. The query then ran on a later state.

**Fix.** Before a query runs, its deadline is compared again with the log time of its admission. If that deadline had passed, the query
waits for an entry with that time, or gets `busy` if none fits. Cost: a second call of `get_query_deadline` and 8 bytes of queue per
query. In this case, the query and those behind it wait for one more commit.

**Test.** `ProgressScenario.QueryAfterTheDeadlineOfAnUncommittedCommandNeedsALaterEntry`.

A second tester found that one such query appended up to 2,375 no-ops in a slowdown, which steps the leader's clock back at each heartbeat.
The leader now waits until log time has reached the query's: `LogTimeScenario.QueryInASlowdownAppendsOneNoOp`.
