# A recovery preferred a no-op to acknowledged commands

Found by an independent model tester of the operator's tools. After figure 8 of the Raft paper, one survivor held 100
acknowledged deposits of term T, and the other only a no-op of term T + 1. `recover` chose the no-op.

**Cause.** Raft's comparison of last entries finds every committed entry only among a majority of logs, and `recover`
reads a minority. The choice between `.uncommitted` files had the same mistake.

**Fix.** `TailRank` compares the last commands first. A leader admits a command only after its first entry commits, and
each entry records the commit index. So a log with such a command proves that the other tail was replaced, and two tails
with conflicting commands never remain as candidates.

**Cost.** None.

**Test.** `LogEndTest.CommandsWinOverNoOpOfHigherTerm`, `ArchiveTest.UncommittedCommandOutranksLongerTailOfNoOps`.
