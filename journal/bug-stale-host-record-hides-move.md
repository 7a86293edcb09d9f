# A host record from before a return to 0.2.0 hides a move (partly open)

Found by an independent model tester of upgrades. A replica returned to 0.2.0, moved from host A to B, and moved back at its next upgrade.
After `allow-bare-majority` and a return to B's disk, 100 acknowledged deposits were lost.

**Cause.** 0.2.0 does not update `metadata.host`, so the record still named A, and the move counted as a reboot.

**Fix.** The steps for a return to 0.2.0 delete the file. The move then waited for the third replica in three of three runs.

**Cost.** A node that reboots at its next upgrade counts as moved once, as in a first upgrade.

**Still open** if that step is omitted. A start could ignore the record if an earlier version has run since; that was not tried.

**Test.** `ExternalWriteTest.KnownIssueHostRecordFromBeforeARollbackHidesAMove`, which also checks the step.
