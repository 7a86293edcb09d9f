# The sessions' limits bounded an overload worse than 0.4.0 had

**Found by** release runs, and an independent model tester who compared with 0.4.0.

**Symptom.** At 3,000,000/s, the p99 of `ok` was 164 ms in half of the runs, against 15 to 29. Clients with the library of 0.4.0 waited 0.2 to 2 s instead of 50 ms, and 1,000 light sessions
0.5 to 1.2 s instead of 0.43. Many simulation tests had got longer limits, such as 65 instead of 16 ms on a slow disk. With writes of 250 ms, the leader admitted 7 commands/s instead of 1,400,
because each refusal lowered the rate from which it derived its limit.

**Cause.** [The limits of unfinished requests](../../standing-queues.md) had replaced the leader's own control. The leader admitted one request of each connection beyond its target, and no longer stated the
request interval, which is all that an older library obeys. The location of the queue in the bad runs at 3,000,000/s was not established.

**Fix.** The leader has the detector, the interval and the limit of entries in flight of 0.4.0 again, and replies have their old format. The sessions' limits remain for the queues that it cannot see, [in a simpler form](slower-path-stops-a-session.md). These differ from 0.4.0:

| Change | Reason |
|---|---|
| The library sends a session's only request, also above the interval | It must not refuse an idle session. The leader refuses that request if it would wait |
| An interval that gives less than an equal share of the admissions shrinks | Those requests keep a queue at any interval. In the simulator it stayed at 28 ms, where an equal share was 8 |
| The backlog of a stall of up to 40 ms is no overload while it drains | 0.4.0 refused from 90% of the capacity on. The model now passes 1,080 stalls at up to 97% |
| `QueryLimiter`, and a rule for late datagrams | The log's delays show neither slow queries, nor the socket backlog of few connections. The former refuses only while queries wait for the CPU, so it cannot lower their rate |

Three alternating runs on an idle machine, at 3,000,000/s:

| Each run | Now | 0.4.0 |
|---|---|---|
| p99 of `ok`, in ms | 22.4, 22.8, 22.0 | 30.1, 16.1, 15.8 |
| The slowest request, in ms | 86, 61, 40 | 66, 50, 63 |
| Millions committed per second | 1.51, 1.68, 1.63 | 2.06, 1.49, 1.57 |

In single runs on a busy host, the old library had a p99 of 39 to 44 ms (30 to 45 with a leader of 0.4.0), and 1,000 light sessions 0.34 to 0.38 s (0.45 to 0.47).

**Cost.** The leader sends the refusals of sessions' only requests, which takes a part of a saturated link; that was not measured. There are two controls. Commits that stop for 200 ms cause refusals among 12 or more connections again, and so does a path that becomes that much longer, for some seconds.

**Still open.** If saturated workers leave each session one request, its queries get as much as its commands: `QueryPriorityTest.KnownIssueQueriesOfSessionsWithOneRequestDoNotGiveWay`. The library may not refuse
that request, and a refusal by the leader costs as much as the answer. Holding the query in the library would only move its wait. And behind a saturated client agent, the leader states the interval within 120 ms, but refuses
clients that ignore it only later, after two intervals: `ClientAgentTest.KnownIssueLastingBacklogInTheSocketsIsRefusedLate`. Version 0.3.0 met that limit, and 0.4.0 had deleted the test.

**Tests.** `overload_model_test.cc` and `overload_test.cc` have the limits of 0.4.0 again. `BottleneckTest` also runs with the old library. `WritesOf250MsDoNotStopTheAdmissions` has the slow disks.
