# A stale first block in the current segment lost later commands

**Found by.** An independent model tester of the check after external writes.

**Symptom.** After a snapshot, the first block of each replica's current segment was overwritten with that of a free
segment. The replicas acknowledged a further command, and after a reboot were verified without it.

**Cause.** `ExternalWriteMonitor` skipped every range that the snapshot covers. But recovery takes a segment's sequence
number from its first intact header, so it took the file for a free one, with all batches that were appended later.

**Fix.** The check reads the sequence number as recovery does (`SegmentSet::read_sequence`). A needed segment must still
have the one that the node gave it. The check also reads the covered batches of a needed segment and requires that they
chain, because recovery ends the log at an intact batch of another history.

**Cost.** Such a node counts toward no command's commit until a snapshot covers the whole segment, or until it restarts.

**Tests.** `ExternalWriteTest.FreeHeaderInTheCurrentSegment*`, `StaleHeaderAfterACorruptFirstHeaderIsReported` and
`IntactBatchOfAnotherHistory*`.
