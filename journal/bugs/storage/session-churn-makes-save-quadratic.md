# Registrations during a save made it quadratic

Found by an independent model tester of the limits. With 40,000 sessions, of which 25,000 per second were replaced, a
snapshot of 4 MB took 16 to 22 s. The log filled, and no command committed for 7 to 11 s.

**Cause.** The session table reads one row and one page of results per session. For each read,
`ImageStore::restore_rows` copied all before-images of the 4,096-row block, up to 4 MB. An embedded `save_view` that reads
single rows had the same cost.

**Fix.** A read of fewer rows than the block has images uses a sorted index of that block. The first such read builds it,
and later ones add only the new images. A `RowScanner` for the session table alone would have left the random reads of
the result pages, and those of embedded state machines.

**Cost.** 4 bytes per image and 8 per chunk, only for blocks that are read in parts. Scans are unchanged.

**Test.** `ImageStoreTest.ReadsOfSingleRowsBetweenChangesAreLinear` counts the images that are read.
