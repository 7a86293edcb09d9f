# A slow state machine slowed the leader's timers

**Found by.** An independent model tester of slow state machines.

**Symptom.** A leader that took 2 ms per command transferred leadership after 6 to 9 s, with `disk_stall_timeout_ms` at 500.

**Cause.** A gap between polls counts as at most two heartbeat intervals, because the rest may be a pause. A poll read the clock only
every 32 entries, so it took 64 ms and counted as 10 ms.

**Fix.** An embedded state machine's poll reads the clock after each entry. A first fix did so only after a slow poll, and not for a follower's
backlog of at most 32 entries. An independent model tester showed that slow followers then made the leader step down 7 times in 10 s.
Measuring only the leader's backlog in real time would have made equally slow followers look faster.

**Cost.** One clock read per entry of an embedded state machine. Timers still run slowly if a single command takes over two heartbeat intervals.

**Test.** `SlowStateMachineTest.ApplyTimeAdvancesTheLeadersTimers` and `ShortBacklogOfSlowCommandsCausesNoElection`.
`ApplyBacklogTest.KnownIssueCommandLongerThanTwoHeartbeatIntervalsSlowsTheLeadersTimers` is the expected failure: at 40 ms per command,
the transfer starts after 1.9 s, against 0.5 s at 10 ms.
