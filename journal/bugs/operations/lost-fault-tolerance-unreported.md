# Nothing reported that one more stop would end all commits

Found by an independent model tester of the operator's tools. With a follower's disk hung, or a learner beside a dead voter,
there was no alert or warning, and the next step of a rolling restart stopped the cluster.

**Cause.** The alert counted every member that sent any message.

**Fix.** The leader reports which verified voters keep up and have log space. `flatlog_working_voters`, the alert, a warning
of `status` and the runbook use that. `/readyz` fails during a stalled write.

**Cost.** The new rule needs a leader of 0.3. An idle cluster finds a hung disk only at its next write, within a minute.

**Tests.** `FaultToleranceTest.StalledDiskIsReported` and `LearnerDoesNotCountAsAWorkingVoter`.
