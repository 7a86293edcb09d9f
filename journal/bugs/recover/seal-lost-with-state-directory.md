# A seal ended with the state directory

Found by a model review of the journal's open limits. A survivor whose container was created again committed with one returning replica.

**Cause.** The seal had one file, and a missing file meant no seal.

**Fix.** The data directory has a copy, `metadata.seal-CLUSTER`. A separate thread writes it, so a stalled disk delays nothing. At a start, the copy counts as the
seal of a voter would. The first attempt also wrote it to the empty mount point of a missing volume; now it needs `metadata` beside it.

**Limit.** A survivor whose data disk is stalled has only one copy.

**Tests.** `SealTest.SealSurvivesTheLossOfEitherDirectory`.
