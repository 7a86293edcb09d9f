# A return to an executable that had itself been rolled back was taken for an upgrade

**Found by.** An independent model tester of the libraries, on 0.4.0.

**Symptom.** After the executables A, B, A, C and B, a query returned the value that C had computed, without a warning.

**Cause.** The return to A erased B from the node's start history, so the snapshot of C did not list it.

**Fix.** The start history erases nothing. A snapshot takes from it only the ids that precede one of its own, so those of A still omit B, and those of C list it. A listed executable with
upgraded libraries is inserted before the executables that it rolls back. No mark for withdrawn ids is needed.

**Cost.** After A, B, C, A and C, a start of B counts as a rollback.

**Tests.** `RollbackScenario.ExecutableThatWasItselfRolledBackIsRecognized`, `CodeHistoryTest.IdIsInsertedBeforeTheIdsThatItRollsBack`.
