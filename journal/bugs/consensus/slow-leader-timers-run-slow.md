# A slow state machine slowed the leader's timers

**Found by.** An independent model tester of slow state machines.

**Symptom.** A leader that took 2 ms per command transferred leadership after 6 to 9 s, with `disk_stall_timeout_ms` at 500.

**Cause.** A gap between polls counts as at most two heartbeat intervals, because the rest may be a pause. A poll read the clock only
every 32 entries, so it took 64 ms and counted as 10 ms.

**Fix.** An embedded state machine's poll reads the clock after each entry. A first fix did so only after a slow poll, and not for a follower's
backlog of at most 32 entries. An independent model tester showed that slow followers then made the leader step down 7 times in 10 s.
Measuring only the leader's backlog in real time would have made equally slow followers look faster.

A single command of 40 ms still counted as 10 ms, so the transfer started after 1.9 s. The apply delays of all members now use a second
clock, in which a gap counts up to an eighth of `disk_stall_timeout_ms`: 62.5 ms by default, where 100 ms can cause an election anyway.
Failure detection keeps the first clock. Counting whole applies in it was rejected: a pause can fall inside an apply, and a long command
that all voters apply at once would make the leader step down.

**Cost.** One clock read per entry of an embedded state machine. A pause of the leader adds up to 62.5 ms to each apply delay, instead of
10 ms. With longer commands than that, the leader finds its backlog only after nine of them.

**Test.** `SlowStateMachineTest.ApplyTimeAdvancesTheLeadersTimers` and `ShortBacklogOfSlowCommandsCausesNoElection`. In `ApplyBacklogTest`:
`CommandsLongerThanTwoHeartbeatIntervalsDoNotDelayTheTransfer`, `LongCommandsOnAllVotersCauseNoTransfer` and
`PauseOfALeaderWithAShortBacklogCausesNoTransfer`.
