# A restart in another time namespace moved log time ahead

Found by an independent model tester of the ledger.

**Symptom.** A replica that restarted with a monotonic offset of 10 days expired every hold.

**Cause.** The stored anchor was relative to the previous process's monotonic clock, and a higher clock looked like elapsed
time.

**Fix.** The marker also holds the namespace's offset, from `/proc/self/timens_offsets`, and a start converts the anchor. It
is a record of its own, so the anchor keeps its meaning for 0.2.0. A marker of 0.2.0 has none, and is
[discarded](log-time-jumps-in-upgrade.md).

**Tests.** `LogTimeScenario.RestartInAnotherTimeNamespaceDoesNotMoveLogTime`.
