# The rewrite of a first header ended a node on a full volume

**Found by.** A model's review of the [rewrite](../storage/corrupt-unneeded-segment-header.md). It is shown only on the simulated disk.

**Symptom.** If another program deallocates a segment's first block on a full volume, the periodic check throws `DiskFull`, which ends
the node although the segment is usable.

**Cause.** Nothing caught the errors of that write.

**Fix.** After `DiskFull` the node logs one warning, and retries at each check. Any other write or sync error still ends it, as for
every write to the log. The fix has no cost.

**Tests.** In `CorruptFirstHeaderTest`: `RewriteIsRetriedAfterDiskFull`, `OtherWriteErrorIsFatal`.
