# A restart repeated every state check in the log

**Found by** an independent model tester of the state checks of embedded state machines, on real processes.

**Symptom.** After a restart with 120 checkpoints in its log, a node called `save_snapshot` 121 times. The leader appends a checkpoint as often as once a minute, and a
log with little traffic is not covered by a snapshot for weeks. So the replay could take a thousandth of that time, in which the node saves no snapshot and reports no checksum.

**Cause.** The second instance of a state machine without tables computed a checksum at each checkpoint. Before periodic checks, only operators appended those.

**Fix.** It omits the checksum if the sequencer has applied a later checkpoint, since only the last one is compared. That also covers a node that catches up, and the backlog after a save.

**Test.** `SecondInstanceCheckScenario.RestartComputesOnlyTheLastCheckpoint`.
