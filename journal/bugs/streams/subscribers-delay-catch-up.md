# Replaying subscribers starved a follower's catch-up

Found by an independent model tester of resource limits.

**Symptom.** Beside 128 replaying subscribers, the first commit after a follower's return took 6 to 15 s.

**Cause.** Each consumer got one frame per round.

**Fix.** A node with a backlog gets up to eight frames after each frame of a subscriber. The commit took 0.6 s in the
same case.

**Cost.** Subscribers replay more slowly during a catch-up.

**Tests.** `FailoverTest.ReplayingSubscribersDoNotStarveAFollower`.
