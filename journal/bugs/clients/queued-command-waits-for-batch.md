# A queued command was not sent at the next poll

Found by an independent model tester of the client libraries.

**Symptom.** A command from Java's `queueCommand` stayed unsent until the caller had taken up to 256 earlier
completions.

**Cause.** A poll that still had completions of an earlier batch returned one without any other work.
`flatlog_client_poll` did the same with a small capacity.

**Fix.** The C function always sends. Java calls it unless it did so in the last 100 µs, which keeps the writes of a
fast caller batched.

**Cost.** One clock read for each Java poll.

**Test.** `testPollSendsQueuedCommandsInTheMiddleOfABatch` in clients/java/tests/ClientTest.java.
