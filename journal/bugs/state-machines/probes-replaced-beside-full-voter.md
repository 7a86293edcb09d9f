# A dispute beside a voter with a full log appended records indefinitely

**Found by.** A lead from an independent model tester of [snapshot confirmation](unconfirmed-snapshot.md), reproduced in the simulator.

**Symptom.** The leader appended 49 result records in 10 s of a dispute. They would fill the logs, and a nearly full log publishes an
unconfirmed snapshot.

**Cause.** It replaced a probe that any responding voter had not reported. A diverged voter with a full log responds, but never reaches the probe.

**Fix.** Such a voter counts only once it has stored the probe's record.

**Cost.** None.

**Test.** `EmbeddedScenario.DisputeBesideAVoterWithAFullLogAppendsNoFurtherRecord`.

The tester also found that such a voter blocks the rebuild or removal of a second diverged one. The runbook now gives the order.
