# A restarted observer did not serve its last entries

Found by an independent model tester of the streams. An observer stopped under load, the replicas' logs wrapped, and it was started cut off
from them, as `IndexNotRetained` advises. `tail` reported its last 553 to 999 commands as no longer retained.

**Cause.** Recovery took the commit index from the entries' `commit_distance`, although an observer stores only committed entries.

**Fix.** An observer starts with its whole log committed if it has [proof](removed-leader-as-observer-commits-tail.md) that an
observer wrote the last entry.

**Cost.** The observer applies those entries before it starts to serve.

**Test.** `StreamScenario.ObserverThatRestartsAloneServesAllItsEntries`.
