# Python consumers that had read every command could not resume after a lossless restore

Found by an independent model tester of the clients and consumers.

**Symptom.** `Subscription` and `AuditSubscription` raised `NotRetainedError` for index 19. The restored index was 21.

**Cause.** A restored cluster accepts only the restored index + 1. Python's position was the last event + 1, which omits later
entries without commands.

**Fix.** `Subscription` has `next_index` and `previous_checksum`, which cover every entry read. `AuditSubscription.next_index`
does too: `tail` prints its position if `FLATLOG_REPORT_POSITION` is set.

**What remained.** A consumer that saves a command's index, or stopped before the last entries, [still got the error](../streams/resume-fails-after-lossless-restore.md). The new
cluster has only a snapshot, which does not say whether those entries had events. The backup does.

**Cost.** None.

**Test.** `test_saved_positions_include_entries_without_commands`.
