# A stall before an election moved log time ahead

Found by an independent model tester of open leads.

**Symptom.** After a stall of a follower's sequencer, log time stepped ahead by 142 to 264 ms.

**Cause.** Frames that arrived during the stall were imported against the time at which the poll had begun.

**Fix.** Anchors, reports and wall clocks are compared with a new reading of the monotonic clock. No append or
acknowledgement reads it.

**Tests.** `ClockDelayTest.NoticeThatArrivesDuringAStalledCycleIsNotAhead`.
