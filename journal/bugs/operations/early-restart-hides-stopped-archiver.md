# Each restart ended `FlatlogArchiverStopped` if the first was within 10 s of the archiver's stop

A known issue, left by the [first fix](restart-hides-stopped-archiver.md).

**Cause.** A node saved a silence only if it knew the time of the last report, and a restart before that save lost it.

**Fix.** A node that has had no report for 10 s since its start saves the time of that start, with `kMaxIndex` as the
silence's index. Later processes count from it. `archive_report_known` stays 0 and the node reports no lag, because its
saved index may be outdated.

**Cost.** One small synced write, and one when the reports resume. A run of under 10 s still resets the age, and
repeated ones fire `FlatlogNodeRestarting`.

**Test.** `ArchiveMonitorTest.SecondRestartKeepsTheSilenceSinceTheFirst`.
