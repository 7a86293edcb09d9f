# A full disk aborted an instance with the history

**Found by.** An independent model tester of the event server.

**Symptom.** SIGABRT with an assertion of RocksDB, instead of exit status 1 and the cause.

**Cause.** Debian's RocksDB asserts at the message after a failed write of its `LOG` file.

**Fix.** Its errors go to the instance's log, and it has no file.

**Test.** `test_failed_writes_end_the_instance_with_their_cause`.
