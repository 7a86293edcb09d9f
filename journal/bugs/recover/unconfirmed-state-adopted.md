# `recover` adopted a diverged state

Found by an independent model tester of memory faults. A leader had a flipped bit in a credit limit and a corrupt log. `recover` exited with 0, and every new replica had the wrong limit.

**Cause.** The snapshot that no majority had confirmed was used with only a log line, and before `--from` was read.

**Fix.** The sources and the published snapshots come first. The unconfirmed state needs `--allow-unconfirmed-state`, and the result names its index. Refusing only a `disputed` node
was rejected: the followers may stop before they report a result.

**Cost.** An operator must decide in this case, also if the state is right.

**Tests.** `DisasterScenario.RecoveryHasTheStateThatOnlyTheMemoryOfASurvivorHolds`.
