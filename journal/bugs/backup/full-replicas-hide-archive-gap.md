# Full replicas hid a gap in the archive

Found by an independent model tester of the streams. All replicas were at `max_subscribers`, and `archive --allow-gap` read from an
observer. `status` showed neither the archive nor its gap.

**Cause.** The replicas refused the archiver's reports for lack of a slot.

**Fix.** A report needs no slot. It gets one heartbeat, and the number of connections without a slot is already limited.

**Cost.** None.

**Test.** `ArchiveMonitorTest.FullReplicaRecordsAReport`.
