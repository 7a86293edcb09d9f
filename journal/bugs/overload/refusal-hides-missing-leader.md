# Refusals named an overload while there was no leader

**Found** in a run on separate machines. After a power loss of all five voters, commits stopped for 10 s, and most refusals were `busy` (`queue_full`).

**Cause.** The library refused with that reason when its pool was full of waiting requests, and while it still kept the lost leader's limit. Neither refusal looked at the leader.

**Fix.** Once a loop has lost its leader, such a refusal has the status `not_leader`. A silent leader counts as lost when its watch connection times out.

**Not changed.** `window_full` stays `busy`, because bulk loads use it as their flow control through a failover. So does a refusal before the first leader is known. A direct refusal of the C interface
returns only the reason, and a new value would break programs that retry on the two documented ones. A completion with `not_leader` instead would end the flow control
of such programs during a failover. `tests/clients/test_full_pool.py` is the expected failure.

**Test.** `RefusalTest.FullPoolWithoutALeaderIsNotLeader`.
