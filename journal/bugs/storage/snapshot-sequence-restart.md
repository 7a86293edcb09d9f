# An older snapshot could supersede a newer one

**Found by.** An independent model reviewer, from the code.

**Symptom.** In a unit test, a start that could read neither snapshot header was followed by one that loaded the older
snapshot.

**Cause.** The sequence numbers restarted at 1, and recovery chose the higher number.

**Fix.** It chooses the higher index, and uses the number only for a tie.

**Cost.** None.

**Tests.** `CoveredCorruptionTest.SnapshotThatWasUnreadableAtOneStartDoesNotSupersedeALaterOne`.
