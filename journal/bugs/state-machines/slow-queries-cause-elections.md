# Slow queries caused elections

Found by an independent model tester of the core. With 64 embedded queries of 2 ms in flight, the term rose by up to 32 in 8 s.

**Cause.** A poll executed up to 64 queries without a time limit, and the leader sent no heartbeat meanwhile.

**Fix.** A poll starts no further embedded query after one heartbeat interval.

**Cost.** One clock read per query of an embedded state machine.

**Test.** `SlowStateMachineTest.BurstOfSlowQueriesCausesNoElection`.
