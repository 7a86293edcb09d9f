# While log time lagged, the retention deleted events that were seconds old

**Found by.** An independent model tester of the event server.

**Symptom.** After the restore of an 8-day-old backup, 4,000 to 6,600 of 20,000 new events remained.

**Cause.** The retention compared log time with the host's wall clock.

**Fix.** The segment's modification time must be old too. That costs one `stat` per writer pass, and only while the oldest
segment's log time has expired. A copied directory keeps its events for one more retention unless the copy preserves the times.

**Test.** `EventStoreTest.AgeRetentionDeletesOnlyOlderEvents`.
