# The scrub missed a misdirected block in a covered segment

**Found by.** An independent model tester of disk faults, on 0.4.0.

**Symptom.** The first block of the current segment was written onto a covered one, without a file event. Nothing was reported, and the next start was damaged.

**Cause.** The scrub skipped the segments that the log does not need, but a start reads the first header of every segment.

**Fix.** Each pass reads the first header of every segment. A corrupt one, or one with the sequence number of a needed segment, is rewritten from memory. A duplicate is rewritten only if the
original is intact, and is otherwise reported as before. The same write with a file event is now repaired too, where it was reported until a restart.

**Cost.** Two block reads per segment and pass.

**Tests.** `ScrubTest.HeaderOfTheCurrentSegmentInACoveredOrFreeOneIsRewritten`, `CorruptHeaderOfACoveredOrFreeSegmentIsRewritten`, `ExternalWriteTest.CopyOfACorruptSegmentOntoAFreeOneIsKeptUntilASnapshotCoversIt`.
