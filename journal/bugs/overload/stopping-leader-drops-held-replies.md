# A stopping leader dropped held replies if its followers applied slowly

Found by an independent model tester of the fixes.

**Symptom.** With a minority build and followers that took 100 µs longer per command, 4 of 8 stops gave 1,000 to 1,500
`outcome_unknown`.

**Causes.** The transfer's deadline ran while it waited for results, and a stopping leader exited after one failed transfer, or
at once without a target. Such followers also [went silent](../consensus/apply-backlog-causes-election.md), which ended the leadership.

**Fix.** The wait for results extends the deadline, as a wait for writes does. A stopping leader stays while replies are pending and
some voter has applied an entry within `disk_stall_timeout_ms`. With real processes, such followers and 2,048 commands in flight,
none of 8 stops completed a transfer before, and all 8 did after.

**Cost.** A stop takes as long as the followers' backlog, or `disk_stall_timeout_ms` more if a reply can never be sent.

**Tests.** `SlowResultScenario`.
