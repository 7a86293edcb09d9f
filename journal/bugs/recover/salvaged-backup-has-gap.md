# A salvaged backup failed `read-archive`

Found by an independent model tester of the backup tools. The backup restored, but its verification reported missing entries.

**Cause.** Where a snapshot bridged a hole, the entries before the hole stayed in the same directory.

**Fix.** They move to the archive `before-N` in the backup. The reported `snapshot_index` is that of the bridging snapshot.

**Cost.** A restore to an index before the hole needs `--from` with that archive.

**Tests.** `SalvageTest.EntriesBelowASalvagedSnapshotAreAnArchiveOfTheirOwn`; the other salvage tests also run `read-archive`.
