# Java's close deadlocked in a shutdown hook

Found by an independent model tester of the client libraries.

**Symptom.** A JVM whose future's action called `System.exit` never ended, and ignored SIGTERM.

**Cause.** The action ran on the client's thread and waited for the hooks, and the hook's `close` waited for that
thread.

**Fix.** A thread that waits in `close` or in a blocking call checks every 100 ms whether the client's thread is inside
`Runtime.exit`, and then starts another one. So the unfinished requests still complete. A bounded wait was rejected: it
would last for the request timeout, however long, and drop their outcomes.

**Cost.** None outside an exit.

**Test.** `test_java_client_completes_every_future_and_closes` in tests/clients/test_lifecycle.py, with `exit`.
