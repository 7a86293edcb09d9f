# State checks that kept failing starved a rebuild

**Found by** the simulator, in 1 of about 10,000 seeds (2011076), before the release of the [state checks](diverged-state-enters-backup.md).

**Symptom.** A damaged voter installed one snapshot after another for 30 s, and was never verified.

**Cause.** The voters abandoned most state checksums, because their before-images overflowed. Each download then waited 1 to 4 s for
a later check or for its timeout. Meanwhile the logs wrapped, so no node retained the entries after that snapshot.

**Fix.** If a source has saved a later snapshot while a node's download waited, then for 60 s it lets no node's download wait. It still
requests a check, and refuses downloads during a dispute. Subscribers, and so backups, always wait.

**Rejected.** Repeating an abandoned check at once does not help if each one overflows. Serving at once after an abandoned checksum misses
the checksums that only another voter abandons, and skips the check even where the log has time for a second one.

**Cost.** During those 60 s, a node can copy a state error that arose after the last check. The timeout already allowed that, and the copy
[is no independent vote](unconfirmed-copies-enter-backups.md). The first download from each source still waits. Other frames run no new code.

**Tests.** `StateCheckScenario.ComparisonsThatTimeOutDoNotStarveARebuild` and `SubscriberStillWaitsAfterAnOutdatedDownload`.
