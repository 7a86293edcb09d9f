# After a repair and a kill, the history proved the absence of applied messages

**Found by.** An independent model tester of the event server.

**Symptom.** After all segments were deleted and the stream started earlier, 10 of 20 lookups were empty and 10 failed.

**Cause.** The index's stored progress did not say which stream it described, and was lowered only in memory.

**Fix.** A store without segments draws a stream id, in the new file `origin`. The index stores it, and is rebuilt if it differs.
Clearing the index whenever the store has no segments would miss a repair that runs without `--http-address`. A directory of 0.4.0
has id 0 in both, so its index is kept.

**Test.** `test_index_is_rebuilt_after_a_repair_that_starts_earlier`.
