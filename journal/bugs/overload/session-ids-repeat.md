# Session ids repeat after 2^44 indexes

Found by a model's review of the code. A consumer read one pair of session id and sequence for two commands, after a restore
whose first index was just above 2^44. Without restores that takes 679 days at 300,000 commands/s.

**Cause.** An id is the low 44 bits of the registration's index, above the table slot.

**A first attempt.** From index 2^44 − 2^41 on, those bits counted registrations. A no-op or a restore started the counter, and
snapshots held it. An independent model tester of upgrades found effects that were worse than the bug, so it was removed
before any release:

- About one restore in five starts that high. Programs of 0.2.0 could not apply such a cluster's log or load its snapshots.
- 0.2.0 ignores the no-op. A member that returned to 0.2.0 and led gave out other ids, and the other members aborted at
  the session's first command. After a snapshot, neither version could start them.
- Ids still repeated in a cluster that 0.2.0 had restored above 2^44.

**Fix.** Every instance computes the id from the entry, so each registration now says which formula applies, in the upper half of its
window size. 0.2.0 refuses such an entry instead of computing another id. The leader sets the flag from index 2^44 − 2^36 on, once all
members and observers understand it, and always after the first such entry. The counter is at least log time in units of 262 µs. That alone
repeated lost numbers, as an independent model tester of this fix showed, because a restored cluster's log time resumes within 10 minutes
of the backup. So a restore skips 2^35 numbers, plus up to as many that depend on the new cluster's id. Its ids have bit 19 inverted, which separates them from all ids that 0.2.0 gave to
the first 524,288 slots, also in a cluster that 0.2.0 restored above 2^44. Restoring to an unused index instead would need another first
index, which existing consumers compute themselves.

**Cost.** A cluster above that index cannot return to 0.2.0, and programs of 0.2.0 cannot apply its log or load its snapshots. About one
first restore in 15 starts that high. On real processes, a member that returned to 0.2.0 exited at the entry, or at the snapshot, while the
others kept serving; with 0.3.0 it rejoined and had the same state checksum.

**Tests.** `ReplicatedStateTest.SessionIdsDoNotRepeatWhenIndexesExceed44Bits`, `SessionCounterTest`, `SessionIdScenario`.
