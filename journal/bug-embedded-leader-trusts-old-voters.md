# A changed leader answered wrongly beside voters of 0.2.0

Left open by the [fix for a diverging leader](bug-diverging-leader-answers.md).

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

**What remains.** A leader of 0.2.0 holds no reply, and a voter of 0.1.x reports no checksum.

**Tests.** `EmbeddedScenario.ChangedLeaderGivesNoWrongResultBesideVersion02Voters` and `Version02VotersConfirmResultsAlsoForAStoppingLeader`.
