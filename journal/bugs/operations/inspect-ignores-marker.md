# `inspect` passed a directory that started as damaged

**Found by.** An independent model tester of the operator's tools.

**Symptom.** `inspect --config` succeeded on an old copy, and on a flipped bit in the last acknowledged entry.

**Cause.** It had its own copy of the rules for damage, without the marker and the comparison with the configuration.

**Fix.** `serve` and `inspect` call one function, `assess_directory`. With `--config`, `inspect` passes it a copy of the
marker and the directory record.

**Cost.** None.

**Tests.** Each `DirectoryCheckTest` compares the two, and `InspectComparesTheMarkerAndTheReplicaId` has this case.
