# A failed download dropped a requested snapshot

**Found by.** A model's review of the snapshotter, and reproduced in the simulator.

**Symptom.** A follower abandoned the save of an `admin snapshot` for a download. A partition then ended the download, and the follower had no snapshot at the requested index 30 s later.

**Cause.** A request counts as attempted when its save begins, and an abandoned save was assumed to be replaced by the download.

**Fix.** An abandoned save is repeated unless a downloaded snapshot is installed first. It costs nothing otherwise.

**Test.** `AbandonedSaveScenario.RequestedSaveBeginsAgainIfTheDownloadThatEndedItFails`.
