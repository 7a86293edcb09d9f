# Java's close deadlocked in a shutdown hook

Found by an independent model tester of the client libraries.

**Symptom.** A JVM whose future's action called `System.exit` never ended, and ignored SIGTERM.

**Cause.** The action ran on the client's thread and waited for the hooks, and the hook's `close` waited for that
thread.

**Fix.** The client's own shutdown hook starts a thread that checks every 1 ms whether the client's thread is inside
`Runtime.exit`, and then starts another one. So the unfinished requests still complete. A bounded wait was rejected: it
would last for the request timeout, however long, and drop their outcomes. A first version checked only in `close` and
in blocking calls, so a hook that called `join` on a future still deadlocked, as a second model tester suspected. The new
thread also completes the interrupted future again, which runs its remaining actions.

**Cost.** None outside an exit.

**Test.** `test_java_client_completes_every_future_and_closes` in tests/clients/test_lifecycle.py, with `exit` and
`exit_and_join`.
