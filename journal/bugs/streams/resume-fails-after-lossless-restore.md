# A position before the last entries without commands did not survive a restore

**Found by.** An independent model tester of the known issues.

**Symptom.** A consumer that saved its last command's index got `NotRetainedError` after a restore that lost nothing, if a
session's close followed that command. It skipped nothing, and the subscription's own `next_index` worked.

**Cause.** A consumer recognized a restore only from the new first index, a hash of exactly the restored index.

**Fix.** `restore` stores the index and checksum of the last command, and of up to 31 entries after it, as *resume points* among the term starts of
the initial snapshot. Snapshots, catch-up and notices already carry those, and 0.4 ignores one with term 0, so no format or message changes size. A reader
of only commands continues from a resume point that has its index, and its checksum if it saved one. The audit and a subscriber with a state machine do not,
because the skipped entries can expire holds.

**Rejected.** Trying the next few indexes finds the restored one, but not whether the entries up to it were commands. Hashing the last command's index
instead would drop the check of the saved checksum, and readers of 0.4 would no longer recognize a restore.

**Cost.** Up to 1 KiB in each notice of a restored cluster.

**Remains.** If the last command precedes the backup's snapshot, no file records its index, and the consumer still gets the error. A new field would make 0.4 refuse
every snapshot. Version 0.4 would copy a value in spare bytes unchanged, and an outdated one would hide a real gap.

**Tests.** `test_position_after_the_last_command_continues`, whose variant with a snapshot is an expected failure, and `TermStartsTest`.
