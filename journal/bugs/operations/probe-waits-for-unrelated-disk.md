# Admin commands waited for a stalled disk that could not affect them

Found by an independent model tester of the [disk probe](drain-counts-stalled-voter.md). With
`disk_stall_timeout_ms = 30000` and one stalled disk, `wait-healthy --replica` for another replica took 30 s instead of
0.04 s. In the simulator, the drain of the stalled replica itself timed out.

**Cause.** The probe waited until every member had stored its no-op or no longer counted as working.

**Fix.** `wait-healthy --replica` waits only for that replica. `drain` and `remove` wait only for the others, which are
the ones that their guards count.

**Test.** `OperationsScenario.GuardsDoNotWaitForAStalledDiskThatCannotAffectThem`.
