# A parallel fetch waited for a source that had exited

Found by an independent model tester of the stream fixes.

**Symptom.** The commit index stood still for up to 11 s. A parallel fetch also did not advance the node's freshness,
and an ineffective one discarded its ranges.

**Cause.** The ranges redialed their one source. They cannot give up at their first timeout, which is common under
packet loss.

**Fix.** A ninth connection carries heartbeats. Its end, or 12 election timeouts of silence, ends the fetch, and its
heartbeats advance the freshness. An ineffective fetch finishes its ranges, unless it is below half of one connection's
rate.

**Cost.** One more connection.

**Tests.** In `FailoverTest`: `ParallelFetchLeavesASourceThatExits`, `ParallelFetchLeavesASilentSource`,
`FreshnessAdvancesDuringAParallelFetch`, `IneffectiveParallelFetchFinishesItsRanges`.
