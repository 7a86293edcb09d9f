# A host record from before a return to 0.2.0 hid a move

Found by an independent model tester of upgrades. A replica returned to 0.2.0, moved from host A to B, and moved back at its next upgrade.
After `allow-bare-majority` and a return to B's disk, 100 acknowledged deposits were lost.

**Cause.** 0.2.0 does not update `metadata.host`, so the record still named A, and the move counted as a reboot.

**Fix.** The record's checksum includes the location id. 0.2.0 keeps an incarnation id only with that host's marker, and otherwise
draws all of its bits, so a run on another host invalidates the record. The file needs no manual deletion.

Binding it to the write generation would need a write at each start, and a power loss between that and the metadata's would count
as a move. A reboot keeps the location id, and so writes nothing. After a move, a crash between the two writes leaves no valid record,
which counts as a move again.

**Cost.** A node that took a new incarnation id under 0.2.0 and reboots at its next upgrade counts as moved once, as in a first upgrade.

**Tests.** `ExternalWriteTest.HostRecordFromBeforeARollbackHidesNoMove`,
`CrashTest.InterruptedStartAfterARebootIsAMoveOnlyIfAnEarlierVersionChangedTheLocation`.
