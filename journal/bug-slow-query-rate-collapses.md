# The rate of slow queries sometimes collapses (open)

Found by an independent model tester of the limit on query time, on a loaded machine. With 64 embedded queries of 2 ms in flight, 3 of 13
measurements gave 60 to 212 replies/s instead of about 460. With UDP blocked, none of 7 did.

**Cause.** Unconfirmed. The leader may execute retransmitted queries again.

**Test.** None, because the trigger is unknown.
