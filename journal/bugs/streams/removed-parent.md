# The runbook left a removed id in the observers' parents

Found by an independent model's reading of the code.

**Symptom.** After "Replace a member", a `cluster.toml` in which the old member is a parent is refused with "parent 2 of
observer 6 is not another configured node; remove it".

**Cause.** The last step removed only the member's table.

**Fix.** The step also replaces the id. The check stays, since it catches a mistyped parent and names the remedy.
Running observers are not affected: they fall back to the members.

**Cost.** None.

**Tests.** None; only the runbook changed.
