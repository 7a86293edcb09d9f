# A changed leader answered wrongly beside voters of 0.2.0

Left open by the [fix for a diverging leader](diverging-leader-answers.md).

**Symptom.** A leader whose embedded state machine had changed acknowledged results that both 0.2.0 voters contradicted at the next record.

**Cause.** Such a voter has no checksum in its responses, and counted as having the leader's build.

**Fix.** With an embedded state machine, it counts only up to the checksum that it reported for the last result record, or if a committed
record covers the last command. A leader appends records during a transfer while replies wait for them.

The first attempt held replies for ever after a voter had returned to 0.2.0 within a term: its last applied index from before made it look
about to report, so the probe was never replaced. Only a voter that still reports that index now delays the replacement.

**Cost.** While the leader needs such a voter, replies wait for a record: a median of 23 ms and at most 64 ms at 10,000 commands/s, instead of
about 4 ms. Upgrading the leader last avoids it. The built-in state machines do not wait, because no embedder changes them.

An independent model tester of embedded state machines found that a return to 0.2.0 with the leader last incurs it. A serial client got 35
commands/s instead of 568, and 4/s with `election_timeout_ms = 1000`. To avoid that, return one follower, transfer leadership to it, and then
return the others. With three and five voters, the client then got 760 to 1,120 commands/s after each step.

**What remains: a leader of 0.2.0.** It replies at the commit. Its followers execute after the commit and never see its results, so until the
reply they receive the same messages for a right and a wrong one. They could only refuse to follow every such leader. That would end rolling
upgrades, and 0.2.0 voters that are a majority would commit without them.

**What remains: voters of 0.1.x.** Their peer messages have no checksum, so they count as confirming whatever they have received.

| Alternative, not built | Why not |
|---|---|
| Never count them | A correct program gets no reply whenever the majority needs one, which every rolling upgrade of three voters passes through. |
| Ignore them while a majority of later versions responds | Each stop of such a voter would halt replies for an election timeout. Those voters also run the new executable, so the change would be compared with itself. |
| Poll the checksum in their status | It is the only complete remedy, but needs a client connection from the leader to each voter, and delays each reply of a correct program until a status refresh. |

If the leader is upgraded last, the new executable answers beside voters of 0.1.x only after an unplanned election.

**Removed in 0.4.0,** which refuses voters of 0.1.x and 0.2.0.
