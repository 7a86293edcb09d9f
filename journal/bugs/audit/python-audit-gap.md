# Python's audit skipped commands after an interrupted read

Found by an independent model tester of the client libraries.

**Symptom.** A reader that caught `KeyboardInterrupt` and read again got 49,287 of 50,000 deposits and no error, and
`next_index` moved past the missing ones.

**Cause.** Up to 64 KiB was taken from the pipe and lived only in local variables while it was parsed. Indexes skip
legitimately, so nothing noticed the loss. Both subscriptions could also lose a batch after `clear()`, and an item after
`popleft()`, because CPython runs signal handlers when a call returns.

**Fix.** Each step computes its result first, and consumes its input in the assignment that stores the result. CPython
runs handlers only at calls and loops, so that assignment is atomic. The pipe is read and stored in one call,
`extend(map(os.read, ...))`. An interrupted `Subscription` reconnects at its next index, with a new pass over the nodes.

Restarting `flatlog tail` after an interrupt was rejected: it downloads a snapshot, so a periodic alarm could have
prevented all progress.

**Cost.** One new connection after an interrupted `Subscription` read. An exception in the caller's own code, after a
read has returned, remains the caller's to handle.

**Test.** clients/python/tests/test_interrupts.py raises at every function entry and after every built-in call.
