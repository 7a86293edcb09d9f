# A catch-up fired a critical alert for declines of the past

Found by an independent model tester of deployments.

**Cause.** A node counts the commands that it fetches, and the rules took the highest increase of all nodes. `status` had the same fault with
observers, which do not know log time and so measure a decline's age from its receipt.

**Fix.** Nodes publish the age of each result's last command. The two rules for single declines ignore observers and old commands, and `status`
ignores observers. The rule for the share of declines uses the serving leader. Using it for the other two was rejected: a rebuilt replica that became the
leader within 10 minutes would still fire them.

**Tests.** `alerts_test.yml`, `StatusHealthTest.DeclinesThatOnlyAnObserverHasJustCountedAreNotReported`.
