# The first start of 0.3.0 failed on a full volume

**Found by.** An independent model tester of upgrades.

**Symptom.** A node that 0.2.0 ran on a full volume exited with `No space left on device`.

**Cause.** The start creates three small files that 0.2.0 does not have, and any write error was fatal.

**Fix.** Recovery already handles their absence, so the node runs without them, and the periodic check creates them once there is
space. An existing host record must still be replaced, since another host's would hide a move.

**Cost.** None.

**Test.** `DirectoryCheckTest.DirectoryOfAnEarlierVersionStartsOnAFullVolume`.
