# An outdated seal file stopped a serving cluster

Found by an independent model tester of the operator's tools. A survivor's state directory became read-only while it was sealed. That seal ended, a second one was cancelled, and the cluster served again.
The restart of that follower then sealed all five replicas.

**Cause.** The state directory still had the first seal, and the data directory's copy had the end of the second. At a start, only the next generation ended a seal, as between peers.

**Fix.** Both files count the replica's changes of its generation. A file is ignored if both its count and its generation are below the other's. In every other case the earlier rule decides.

Either comparison alone would end a seal that must hold. A replica can adopt a peer's seal that is lower than the end that it remembers. And a data directory can move to a host whose state directory has a higher count from an earlier run.

**Format.** The count is a second record after the first, which 0.4.0 still reads. A file without it is never ignored.

**Remains.** The ended seal still returns from an unwritable file if 0.4.0 wrote that, or if the replica's last generation is the end of a peer's lower seal. `admin unseal` ends it again.

**Tests.** `ConsensusRecordsTest.OutdatedFileDoesNotRestoreAnEndedSeal`, `SealHoldsUnlessTheOtherFileIsBothLaterAndHigher` and `SealWithoutASequenceEndsOnlyWithTheNextGeneration`.

A later independent model tester reproduced a variant: a sealed replica runs 0.4.0, which updates no copy, while a second seal begins and ends. Its upgrade then restores the first seal.
No fix was built, since a seal that wrongly holds loses nothing. `ConsensusRecordsTest.KnownIssueCopyRestoresASealThatVersion04HasEnded` shows it.
