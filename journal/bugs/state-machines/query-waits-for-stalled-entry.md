# One query about an overdue hold stopped all reads during a stall

Found by a model's reading of the code, after reads were made to [survive a stall](../consensus/step-down-without-successor.md).

**Symptom.** The query got no reply until the disks wrote again. Queries are answered in order, so the later ones waited too.

**Cause.** It [waits for a new entry](overdue-hold-reported-open.md), and was admitted before the leader knew of the stall.

**Fix.** Once the leader refuses commands, a query that waits for an uncommitted entry gets `busy`. Cost: none.

**Test.** `ProgressScenario.QueryThatNeedsANewEntryIsRefusedInAStall`.
