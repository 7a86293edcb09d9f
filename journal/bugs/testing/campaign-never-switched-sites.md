# The acceptance campaign never switched sites

**Cause.** `campaign.py` defined `SITE_SETTINGS` twice. The second replaced the standby layout, so the fault `switch_site` found no replica in the west and silently
did nothing, in its test too. Runs with `--sites` got no distance. The default campaign had neither sites nor the fast handover.

**Fix.** The two layouts have their own names, the nemesis offers the fault only with a standby site, and the campaign selects sites and the handover by seed.

**Test.** `test_promises_hold_under_faults[switch_site]` now requires that the three replicas of the west were verified.
