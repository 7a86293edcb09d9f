# A backup trusted one follower

Found by an independent model tester of the operator's tools. With only one delayed or just partitioned follower of five
reachable, `backup` succeeded with 100 of 200 acknowledged deposits.

**Cause.** Any node that knew a leader's id waived the check for unread replicas.

**Fix.** `LogEndSet` waives it only for a majority of the voters, each verified and with a leader. Such a majority
intersects every commit quorum, and each log is read after the start. A read through the leader would also do, but a
leader of 0.2.0 offers none to a subscriber.

**Cost.** A backup host must reach a majority of the voters, or pass `--lost-replicas`. The log end frame carries the
node's state if the request asks for it.

**Test.** `LogEndSetTest`. `AuditTest.UncommittedEntriesOfABackupAreNotListed` relied on the bug, by reading one leader
of two voters, and now names the other as lost.
