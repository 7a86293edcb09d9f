# After a rollback of all disks, a running client got another client's result

Listed as a limit of any design until a model's review disagreed, and shown on real processes by an independent model tester.
A client registered, all disks returned to an earlier copy, and a new client got the same session id. The old client's next
command had the same bytes as one of the new client's, and got its result without being applied.

**Cause.** An id was the registration's index above the table slot, and both repeat in the second history.

**Options.**

- A random nonce of the client, mixed into the session's identity. It leaves clients of 0.4.0 unprotected. Every connection,
  borrowed ones and datagram channels included, would have to carry it. A failover between versions would expire the sessions, and
  a client that chooses the nonce must not be able to produce another certificate's identity. Rejected on paper.
- A random number from the leader in every registration. Nodes and programs of 0.4.0 could apply no log. Rejected on paper.
- The counter that follows log time, for every id. 0.3.0 and 0.4.0 already apply such registrations, and no client changes. But a restore
  puts the counter ahead of log time, where it only adds 1, and so repeats after a rollback.

**Fix.** The third option, and while the counter is ahead, the first registration of each term skips up to 2^22 numbers. The count comes
from the checksum of the leader's last entry. Such an entry has a window size that 0.4.0 refuses, because a node that silently
computed another id was the failure of the first attempt in journal/bugs/overload/session-ids-repeat.md. Every restore now moves the counter
ahead, since the lost entries may have used it at any index. A cluster that 0.4.0 restored starts to skip once all nodes have feature level 4.

Two histories can still share an id if registrations in the same slot fall into the same 262 µs of log time, which needs log time to
repeat, or if two random skips meet.

**Cost.** Ids are near 2^63 from the start, as they were in some restored clusters, so a JSON reader needs 64-bit integers. Programs of 0.2.0
can apply no new log. A cluster that 0.5.0 restored, or whose counter 0.4.0's restore had moved, cannot return to 0.4.0. Commands do no more work.

**Tests.** `SessionRollbackScenario`, which replaces `LowIndexesKeepTheIdsOfEarlierVersions`, and clients/python/tests/test_rollback.py.

**A regression.** An independent model tester ran `restore --replica` with 0.4.0 on one host and with 0.5.0 on two. The printed state checksum omits the session counter, which the two
versions set differently. The replicas that disagree with the leader about the first session's id exit at its first command.

Now `restore` sets the counter as 0.4.0 does, and stores a flag that affects no id. A leader with that flag logs the large skip in its first registration, so all replicas get it from the log, whichever version restored them.
While the leader lacks the flag, or has heard a member that runs 0.4.0, the cluster grants ids like one that 0.4.0 restored. Version 0.4.0 refuses a snapshot with the flag, and says so.
A refusal of mixed restores through another first index was rejected, because consumers of 0.4.0 compute that index.
Tests: `ReplicatedStateTest.RestoreSkipIsPendingUntilARegistrationLogsIt`, `SessionIdScenario.RestoredClusterSkipsTheLostNumbers`, and `tests/acceptance/test_state_upgrade.py` with either version's replica as the leader.
