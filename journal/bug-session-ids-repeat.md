# Session ids repeat after 2^44 indexes

Found by a model's review of the code. A consumer read one pair of session id and sequence for two commands, after a restore
whose first index was just above 2^44. Without restores that takes 679 days at 300,000 commands/s.

**Cause.** An id is the low 44 bits of the registration's index, above the table slot.

**Not fixed.** Open sessions differ in their slot, so the replicas stay correct. Consumers can use the index as a key.

**The attempt.** From index 2^44 − 2^41 on, those bits counted registrations. A no-op or a restore started the counter, and
snapshots held it. An independent model tester of upgrades found effects that were worse than the bug, so it was removed
before any release:

- About one restore in five starts that high. Programs of 0.2.0 could not apply such a cluster's log or load its snapshots.
- 0.2.0 ignores the no-op. A member that returned to 0.2.0 and led gave out other ids, and the other members aborted at
  the session's first command. After a snapshot, neither version could start them.
- Ids still repeated in a cluster that 0.2.0 had restored above 2^44.

Every instance computes the id from the entry, so any other formula needs a log format that 0.2.0 refuses. A restore that
avoids the used ids would need another first index, which existing consumers compute themselves.

**Test.** `ReplicatedStateTest.SessionIdsDoNotRepeatWhenIndexesExceed44Bits` is the expected failure.
