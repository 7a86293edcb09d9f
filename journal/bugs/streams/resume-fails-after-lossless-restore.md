# A position before the last entries without commands does not survive a restore (open)

**Found by.** An independent model tester of the known issues.

**Symptom.** A consumer that saved its last command's index gets `NotRetainedError` after a restore that lost nothing, if a
session's close followed that command. It skips nothing, and the subscription's own `next_index` works.

**Cause.** A consumer recognizes a restore from the new first index, a hash of exactly the restored index.

**Considered, not built.** Trying the next few indexes finds the restored one, but not whether the entries up to it were commands.
Hashing the last command's index instead would drop the check of the saved checksum, and readers of 0.4 would no longer
recognize a restore. Both could turn a false error into a silent gap. A safe fix stores the indexes and checksums of those entries in
the restored state, and sends them with `not_retained`, which changes the state format and the stream protocol.

**Test.** `test_position_after_the_last_command_continues`, an expected failure.
