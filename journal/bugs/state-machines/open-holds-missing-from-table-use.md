# Open holds counted in no table's use

Found by an independent model tester of deployments: `status` showed 0 of 20,000 and 0 of 1,000 with 20,000 holds open.

**Cause.** Time-ordered holds use `max_holds` before their reserve, but only permanent ids were reported for it, so that a full `max_holds` beside a free
reserve would raise no alert.

**Fix.** The total is divided between the two tables in proportion to their capacities, and `max_holds` gets at least the permanent ids. The two values add up
to the true count, and both pass 80% when the total does. Filling `max_holds` first was rejected: a small one beside a large reserve would alert for good.

**Tests.** `LedgerIdsTest.EveryTimeOrderedHoldCountsInATable`.
