# A power loss after a killed start counted as a move

**Found by.** The simulator's [stricter runs](../../simulator-recovery-checks.md), in 2 of about 110,000 seeds. It is
shown only on the simulated disk.

**Symptom.** A new replica was killed during its first start, started again, and was verified. After a power loss, `status` reported
`moved_replica` and advised `--previous-hosts-erased`, although it had never moved.

**Cause.** The kill, or a disk error, prevented the sync of `metadata.host` after its write. The next start read the expected record, and so neither
wrote nor synced it. `metadata.min_ring` is also written only if it differs.

**Fix.** A start syncs all record files before it replays the log, as it does the log and the snapshots. It has already read
`metadata.archive` and `metadata.min_ring` by then, but uses their values only after the sync.

**Cost.** Up to six more syncs at a start.

**Test.** `CrashTest.RebootAfterAnInterruptedFirstStartIsNoMove`.
