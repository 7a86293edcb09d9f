# Archive reports caused syncs on the log's disk without a rate limit

A model's lead, reproduced in simulated time.

**Symptom.** With two archivers whose gaps differ, 20 reports made a replica save `metadata.archive` 20 times.

**Cause.** Each report replaced the gap, and each change of the gap is saved at once. The archiver itself reports only every 2 s.

**Fix.** A gap stays until no report has named it for 3 s, as it already did against a report without a gap. So it changes at most
twice in 3 s, whatever is reported.

**Cost.** After a `.gap` file is deleted, the next gap appears one report later.

**Test.** `ArchiveMonitorTest.ArchiversWithDifferentGapsCauseOneSave`.
