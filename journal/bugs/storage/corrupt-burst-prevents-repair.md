# Damage inside a burst keeps a node with a small ring from starting (open)

Found by an independent model tester of storage. A node with a ring of 2 MiB had stored a committed burst of 4 MiB in an earlier run.
After four bytes of it were corrupted, each start exited with "restore the previous ring size", instead of repairing the node.

**Cause.** Since [an earlier fix](damaged-log-commits-cancelled-entries.md), a log that ends inside such a burst does not prove that it
was committed. The replay fails before the directory is found to be damaged.

**Why it is open.** Undoing that fix would apply cancelled commands, which is worse. Starting as damaged without the unproven entries
would discard what may be their last copies; it was not tried. The refusal loses nothing.

**Workaround.** Use the other replicas' ring size, as the error says.

**Test.** `RingSizeScenario.KnownIssueMemberWithDamageInsideAnEarlierBurstExits`.
