# One caller's backlog of queries made other sessions refuse theirs

**Found by.** An independent model tester of the overload control. It was a regression from 0.4.0.

**Symptom.** A caller kept 1,600 queries of 0.5 ms unfinished. A session with 100 queries/s, 5% of the capacity, fell to under 10 `ok`/s, and its library refused the rest.

**Cause.** A session counted the whole wait of a query in the leader as a queue that its limit could shorten. Only the time of a command in the log was exempt.

**Fix.** That wait counts only up to the session's unfinished requests times the shortest time that one of its queries has spent in the leader.

**Failed attempt.** Exempting all of it. One session with 40 queries/s of 50 ms then waited 5 s, because the leader's limit did not start.

**Cost.** Four sessions that together offer twice the capacity are held at a p99 of 0.8 s, because each explains only its own part. Not timed otherwise.

**Remains.** A session whose first query already waits in such a queue can still be limited.

**Test.** `OverloadControllerFewGatewaysTest.QueriesAreNotStarvedByACallerWithAFullWindowOfQueries`.
