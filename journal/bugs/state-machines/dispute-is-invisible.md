# A dispute over the state was only in the logs

**Found by** an independent model tester, which upgraded from 0.4.0 a state machine that saves a hash table in iteration order, against the rules.

**Symptom.** The voters' checksums differed, so every backup failed and a rebuild never ended. But `status` showed each node as `consistent` without a warning, and no alert fired.

**Cause.** Only the comparison of results had a status field.

**Fix.** `StatusDetails::is_state_disputed` gives a warning in `status`, and the sample `flatlog_result_state{state="state_disputed"}`, which `FlatlogResultsDiverged` matches.

**Tests.** `SecondInstanceCheckScenario.DisputeIsInTheStatus` and `StatusHealthTest.DisputedStateIsAWarning`.
