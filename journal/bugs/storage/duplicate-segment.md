# A copy of the current segment on a covered one damaged the next start

**Found by.** An independent model tester of the check after external writes.

**Symptom.** After `dd` of the current segment onto a covered one, a sole voter acknowledged a command and then started
damaged.

**Cause.** The check read nothing of a free or covered segment. At the start two files had one sequence number, and the
stale copy was found first.

**Fix.** The check reads the sequence number of every written segment. A file that has acquired a needed one counts as
deleted.

**Cost.** One block is read after an external write, or up to the whole file if its first header is corrupt.

**Tests.** `ExternalWriteTest.CopyOfTheCurrentSegmentOntoACoveredOneIsReported` and `CopyOfASegmentOntoAFreeOne*`.
