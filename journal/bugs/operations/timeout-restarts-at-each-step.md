# `--timeout-ms` restarted at each step of an admin command

A lead from reading the code, reproduced in the simulator: the drain of a cluster without a leader took its probe's time
and then the whole timeout.

**Cause.** Each request and each leadership transfer got the whole timeout.

**Fix.** They get what remains of it, but at least 2 s, or the whole timeout if that is shorter. A request with less time
would end as `outcome_unknown` on a healthy cluster.

**Test.** `OperationsScenario.TimeoutCoversAllStepsOfAnOperation`.
