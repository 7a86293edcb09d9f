# A corrupt segment header damaged a replica after its verification

**Found by.** The simulator, in 2 of about 50,000 seeds, once it [no longer counted](../../simulator-recovery-checks.md) such a header
against the fault bound.

**Symptom.** A bit flips in the first header of a retained segment, whose batch the snapshot covers. The replica restarts and is
verified. A later reboot, while the log ends with a full segment, made it damaged. If another of three replicas had lost its disk
meanwhile, there was no leader, although only one had been faulty at a time.

**Cause.** The first start skipped the header and left it corrupt. The later one could not tell that from the erased header of a
segment that had continued the log.

**Fix.** The first start overwrites the header's prefix with a record that says that it was discarded. The reuse of the segment
overwrites that record, so an erased segment is still damage. Earlier versions see a corrupt header, as before. Judging by the
segment's later headers instead would not work for the oldest segment, whose reuse leaves those in place.

**Cost.** One synced write for each such header at a start. An unreadable first block is not written, because the error may be
transient, so it can still make a later start damaged.

**Why the unreadable block stays open.** Once its segment is the next to be reused, no start can decide. The writer may have put one
acknowledged batch into that block, and all readable bytes are the same as if it had not. Three ways to narrow it were rejected, the first after an
implementation:

- Overwriting the block made the expected failure pass. But after a transient error, a read from index 1 then returned nothing, although the batch had been intact
  (`TransientReadErrorOfAFirstBlockLosesNoEntry`). A failed write would also stop a node that could run, and a block that stays unreadable hides the mark.
- A mark in another file must be cleared durably before the reuse, which 0.2.0 would not do after a rollback.
- Inferring from the allocation order that another segment was next relies on later headers, which can be leftovers. A wrong inference
  loses acknowledged entries, while the present rule costs a repair from the peers.

**Test.** `CoveredCorruptionTest.SkippedSegmentHeaderIsNoDamageAfterARebootAtARollover`.
`KnownIssueUnreadableFirstBlockIsDamageAfterARebootAtARollover` is the expected failure. It passes if the block is readable again, or
if the log does not end with a full segment.
`UnreadableFirstBlockMayHoldTheOnlyBatchOfAReusedSegment` shows the two equal disks.
