# A nearly full revocation list aborted the audit and the event server

**Found by.** An independent model tester of large clusters.

**Symptom.** With 4,096 revoked names, every load of a snapshot failed a `CHECK` in `GrowingState`.

**Cause.** The first load learns the capacities from the snapshot's settings, and is then repeated. Only the first 64 KiB were
recorded for that, and the revocations precede the settings.

**Fix.** The input is recorded until the settings have been read.

**Test.** `GrowingStateTest.LoadsASnapshotWithAFullRevocationList`.
