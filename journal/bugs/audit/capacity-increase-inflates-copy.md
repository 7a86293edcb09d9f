# A capacity increase took a whole snapshot of extra memory

**Found by.** An independent model tester of the event server.

**Symptom.** Raising `max_accounts` by 1 took an event server from 582 to 861 MiB.

**Cause.** `GrowingState` saved the state into memory while all of its tables stayed resident.

**Fix.** That save frees each block of rows that it releases. Replicas already enforce that a save never reads a released block. The peak is now 635
MiB for a state of 573 MiB.

**Remains.** A state machine without tables, or whose save releases no rows, still needs the snapshot's memory. No event is published during the save
and the load.

**Test.** `DiscardingViewTest.CapacityIncreaseFreesTheRowsThatItHasSaved`.
