# When an observer counts as healthy

**Problem.** An independent model tester of multi-site operation cut an observer off for 35 s while commands committed. It stayed ready,
and neither `status` nor an alert reported it.

| Signal | Assessment |
|---|---|
| Entries behind the leader | Only a tool that reaches both can compute it, so `/readyz` cannot. It stays 0 in an idle cluster, and its threshold depends on the load. |
| Time since the last frame from a source | It misses an observer that is connected but slow, and one whose parent is cut off. |
| **Time since the log was last known to be complete** | Chosen. The stream protocol already carries it through chains of observers. It bounds what a lost site loses. |

The limit is a key of the observer's table, because a distant standby needs another one than a local relay. `init` does not write
it, so programs of 0.3.0 still read a new file. An observer is not ready before it has first caught up; otherwise each restart would make it ready for 10 s.
Without a leader, all observers become not ready, as the replicas do.

**Tests.** `ObserverReadinessTest`, `StatusHealthTest.ObserverAboveItsSourceAgeLimitIsReported`, `alerts_test.yml`.
