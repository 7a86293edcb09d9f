# Consumers were told to skip retained entries

Found by an independent model tester of the clients.

**Symptom.** Beside a new observer, and 160 ms from the replicas, a consumer got `IndexNotRetained` for entries that
every replica had. So did one whose only source was stopped, or whose replicas were all down.

**Cause.** One `not_retained` decided after the first pass, whichever nodes had not answered.

**Fix.** A connection that timed out stays open in the background, and serves the stream if it answers. While no node that
answers follows a leader, a subscriber waits for every replica, without a limit: nothing is recycled meanwhile. Under a leader
it waits 5 s for each silent or stopped member and observer. The error then does not claim that the entry is gone. It lists
the nodes that may retain it, and a later read gets the entry if one of them has returned.

**What no consumer can decide.** In one history, the stopped replica returns in an hour with the entry. In the other, its disk is
lost. The consumer gets the same messages in both. A program that continues from a snapshot or accepts a gap must go on
while a minority is down, so in the second history it needs the error within a finite time, and therefore gets it in the first too.
A separate exception outside `IndexNotRetained` was tried, and stopped those programs until the node was removed.

**Cost.** The error takes 5 s longer while a node is down, once for each outage of the stream. Without a leader, a gap is
`ClusterUnavailable` until all replicas answer.

**Tests.** `RetentionScenario`, `FailoverTest.SlowNodeThatRetainsTheEntryServesIt`, and the tests of slow and stopped nodes in
clients/python/tests/test_subscription_failover.py.
