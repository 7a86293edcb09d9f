# A recovery took a damaged log's prefix for the whole log

Found by an independent model tester of the operator's tools. After one flipped bit, `recover` and `backup` succeeded
with 100 of 5,100 deposits, although the survivors together held every entry.

**Cause.** A damaged node serves the prefix that it could replay, and nothing told the tools that it was one.

**Fix.** The log end carries the recovery state, and without a majority a damaged node must be named in
`--lost-replicas`. That consent alone would still drop the 5,000 intact deposits. So a damaged node also sends every
entry that it stores beyond the damage, even from a batch with a wrong checksum. `EntryTree` keeps those that the
checksum chain connects, and the nodes are asked again until none adds one.

If a hole remains, the later entries cannot be applied: their results depend on the missing command. At first they were
dropped with a warning and exit status 0. Now they are saved as archives in the backup, and the command fails after writing
all its files.

**Cost.** One pass over a damaged node's later segments for each hole. Nodes of 0.2.0 report no state, so without a
leader they must be upgraded or named as lost.

**Test.** `IncompleteLogTest.DamagedSurvivorNeedsConsent`, `IncompleteLogTest.DamagedLogsFillEachOthersHoles`,
`SalvageTest.CommandsAfterAHoleAreKeptAndFailTheRecovery`, `EntryTreeTest`.
