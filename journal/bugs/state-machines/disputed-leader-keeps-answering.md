# A disputed leader kept giving wrong answers

Found by an independent model tester of the ledger and embedded state machines.

**Symptom.** With 15 ms of network delay, a leader with a changed rule ended its dispute five times a second, and answered in
between.

**Cause.** A new probe had no contradicting report yet, which counted as agreement. Losing leadership also ended a dispute.

**Fix.** A dispute ends only when a majority confirms the results, or when no voter that is still heard owes a report. It
outlasts the leadership.

**Tests.** `DivergenceScenario.DisputeOutlastsLateReportsAndAnElection`.
