# Session ids repeated after 2^44 indexes

Found by a model's review of the code. A consumer read one pair of session id and sequence for two commands, after a restore
whose first index was just above 2^44. Without restores that takes 679 days at 300,000 commands/s.

**Cause.** An id was the low 44 bits of the registration's index, above the table slot.

**Fix.** From index 2^44 − 2^41 on, those bits count registrations. A no-op starts the counter, once all members and
running observers understand it, and snapshots hold it. A restore starts it if the new log begins that high, and advances it
by at least 2^28, for the registrations that the old cluster lost. It lasts for 2^41 registrations or about 1,000 restores.
Counting from the first entry would be simpler, but every program of 0.2.0 that applies the log would stop at once.

**Cost.** Such programs cannot apply the log or load snapshots from the counter's start on.

**Test.** `ReplicatedStateTest.SessionIdsIncreaseWhenIndexesWrapAndAcrossRestores`.
