# A leader answered nobody for 10 s after two role changes within one stall

Found by an independent model tester of requests. Leadership moved away and back while `hot-sequencer` was stalled, and
the next command took 9.5 s.

**Cause.** Only that thread woke the threads of a role, and only when the role differed from the one that it saw last.
Other threads had taken the sequencer over and changed the role twice, and the workers had gone to sleep in between.

**Fix.** `hot-sequencer` and `disk-log` both wake any thread that is inactive in a state in which it should run. No
earlier state is remembered, so none can be missed.

**Cost.** One load of a rarely written flag per thread and loop.

**Test.** `PollingThreadTest.WorkerIsWokenAfterTwoRoleChangesWithinOneStall`.
