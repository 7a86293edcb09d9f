# A relay behind a slow link was never replaced

**Found by.** An independent model tester of consensus under link faults.

**Symptom.** With three voters and relays, the delay from the leader to the relay rose gradually to 800 ms. Every commit then took 800 ms, although the other follower's links were healthy.

**Cause.** A recipient is measured through its relay, so its delay always includes the relay's link, and it never ranked first. The [allowance for jitter](relay-routes-change-with-jitter.md) made that worse, since it grows with the slow relay's own delay.

**Options.** The direct round trip of heartbeats would rank the recipient, but no response names the heartbeat that it answers. And behind a saturated link of the leader, an idle connection always looks faster than a loaded one, so the routes would alternate.

**Fix.** The leader keeps each follower's lowest delay since its route was last direct. Once the relay's average exceeds four times that plus 1 ms, the recipient is tried in its place. If the whole network is slow, both then have a high value, and no further trial follows.

**Failed attempts.** One limit on the rate of trials for all followers left the second of two slow relays in place for 1 s. Keeping the lowest average alone made a pause start a trial, because the average lags behind a rise.

**Cost.** A delay that rises fourfold for all followers changes each route once, and at most once per second. A relay that is less than four times as slow stays.

**Tests.** `SlowMinorityScenario.RelaysBehindSlowLinksAreReplaced`, and `RandomFaultsOfAMinority`, which draws slow disks and slow or rejected links for a minority. It passed 400 seeds, of which the suite runs 24.
