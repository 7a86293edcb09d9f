# A download that could not be read back was repeated without a pause

**Found by.** A model's review of the fetcher, and reproduced in the simulator with one block of the snapshot file that stays unreadable.

**Symptom.** The follower downloaded the snapshot again at once, at up to 16 times `catch_up_bytes_per_s`: 320 disk operations in 3 s, against at most 30 now.

**Cause.** A damaged copy counted as an interrupted fetch. Each attempt also doubled the rate, which is meant for a log that wraps during a download.

**Fix.** The next attempt waits 1 s and has the configured rate, as after a full disk. The attempts do not end, since a later write may remap the block, and the node has no other way to catch up.

**Cost.** A download that another process has overwritten is repeated 1 s later.

**Test.** `DiskErrorScenario.DownloadThatCannotBeReadBackIsRetriedWithABackoff`.
