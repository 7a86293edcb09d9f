# One failing command stopped every replica, at each start

**Found by** an independent model tester of embedded state machines. After one command for which `apply_command` threw, or returned a size of 65,
each new leader exited at that index, about 25 times in 25 s. Only a new executable ended that.

**Cause.** Both failures were fatal, and nothing could exclude a committed entry.

**An oversized result** comes from a call that returned normally, so the command counts as applied. Its window slot records the failure instead of a result, and
the result checksum includes it. The reply is `outcome_unknown` with `result_too_large`. Each other status would be false for a client of 0.4.0: a refusal
means that a repeat is safe, and `ok` passes an empty result for the real one. The present library ends the request at once; that of 0.4.0 retries until its timeout.

**An exception** still stops the instance. Its message names `flatlog admin skip-command`, which adds the command's session and sequence number to
`skipped_commands`. Each restart begins at a snapshot from before the command, so no half-changed state survives. A skip is part of the result checksum, so
a node with another list diverges visibly, and so does one that skips a command whose result the log has recorded.

Rejected on paper:

- Continuing after the exception. A debit without its credit would stay. Adding a state checksum to the results would detect unequal replicas, but block
  the sequencer for a pass over the state.
- Skipping without an operator. A replica cannot tell its own `std::bad_alloc` from a failure of all.
- Logging the decision. No replica runs that could commit it, and each reader would need it before an earlier entry.
- Naming the command by its index, which a restored cluster reuses.

**Mixed versions.** A node of 0.4.0 exits at such a command, refuses a snapshot that still holds its outcome, and refuses the key. It never applies
anything else in its place.

**Not fixed.** An `advance_time` that throws would do so at each later entry too, and the command that set the timer was acknowledged. That [needs a new executable](failed-timer-stops-cluster.md).
A skip of a command that a majority has applied is undetected if all of them crashed before the next result record, at most a quarter of an election timeout later.

**Cost.** One test of an empty list and two of the failure field per command.

**Tests.** `FailedCommandScenario`, `FailedCommandTest`, `CommandFailureTest`, `SkippedCommandsTest`.
