# A backlog of a slow state machine caused elections

Found by a model while it reproduced the [dropped replies](../overload/stopping-leader-drops-held-replies.md).

**Symptom.** With followers that took 100 µs per command and 2,048 commands in flight, the leader logged "no quorum for 100 ms"
about once per second.

**Cause.** A poll applied up to 1,024 entries, and a compact thread ran 64 such polls in a row. Both limits were counts, and the
replica answered no heartbeat meanwhile.

**Fix.** A poll stops applying after one heartbeat interval, and a thread repeats one agent's polls for 10 ms at most. A transfer
now always waits for the leader's own replies, since one poll no longer applies all that is committed.

**Cost.** One clock read per 32 entries. A slow follower keeps acknowledging, so it can fall behind by its whole ring, and must apply
that before it serves as the leader, so [transfers consider the backlog](slow-replica-leads.md). A state machine that takes over about 1 ms per command still needs a longer election timeout.

**Test.** `SlowStateMachineTest.BacklogOnTheFollowersCausesNoElection`.
