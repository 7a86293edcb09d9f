# `format`, `inspect`, `restore` and `recover` ran out of descriptors

Found by an independent model tester of large clusters. With the manual's 1,644 segments, each failed under the default soft limit of 1,024.

**Cause.** An open log holds one descriptor for each segment, and only the daemons raised the limit.

**Fix.** These commands raise it too. `format` and `restore` check the hard limit before they write a segment.

**Tests.** `RecoveryEvidenceTest.CommandsRaiseTheSoftDescriptorLimit`.
