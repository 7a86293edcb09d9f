# A parameter waited for an unrelated one

Found by an independent model tester of the ledger. All members had a new `default_hold_timeout_ms`, but it did not take
effect, because one file had another `closed_hold_retention_ms`.

**Cause and fix.** The leader compared the six parameters as one array. It now compares them one by one, at no cost.

**Test.** `VersionScenario.ParameterTakesEffectWhileAnotherOneDiffers`.
