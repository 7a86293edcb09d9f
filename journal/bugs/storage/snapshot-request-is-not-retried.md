# A requested snapshot was not retried after ENOSPC

Found by an independent model tester of the operator's tools. 30 s after the space was freed, `admin snapshot` still waited.

**Cause.** The request was cleared before the save, and only a filling log caused another attempt.

**Fix.** Every save that finds the disk full is due again at its retry time. Setting the request again would have stopped the background instance from applying entries meanwhile.

**Cost.** While the volume is full, an idle node also retries and logs an error, at most once a second.

**Test.** `DiskErrorScenario.RequestedSnapshotIsRetriedAfterAFullVolume`.
