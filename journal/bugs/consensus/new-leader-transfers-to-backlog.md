# A new leader transferred leadership to a voter with a long apply backlog

**Found by.** An independent model tester of slow state machines.

**Symptom.** A transfer to a voter that was 15 s behind was accepted within 500 ms of a leader change. No reply arrived for 2.3 to 2.5 s.

**Cause.** At the start of a term or an incarnation, the leader assumed that the member had just applied everything.

**Fix.** The delay is unknown until the member has applied the first sample, and an unknown delay counts as a backlog.

**Cost.** A healthy member's delay is unknown for about one round trip. So `flatlog admin` retries `replica_not_caught_up` for
`disk_stall_timeout_ms`, and reports a lasting refusal that much later.

**Test.** `ApplyBacklogTest.VoterWithAnUnknownApplyDelayIsNeitherATargetNorWorking`. `LeaderAnswersItsCommandsWhileTheTargetHasABacklogToo`
relied on the assumption, and now starts its delays after the first sample.
