# The Java client's thread could end

Found by an independent model tester of the client libraries.

**Symptom.** During an outage, an `OutOfMemoryError` ended the thread. About 4,100 futures never completed, and `close`
never returned.

**Cause.** Each failed request allocated a direct buffer, which only a garbage collection frees, and the thread handled
no `Throwable`.

**Fix.** An event loop has one error buffer. After an `OutOfMemoryError` the thread repeats its step, and the classes
that a failure needs are initialized at the open. After any other error it closes the client, and fails the remaining
futures as unknown.

**Cost.** While the heap is full, the thread causes further garbage collections.

**Test.** `test_java_client_completes_every_future_and_closes` in tests/clients/test_lifecycle.py, with `direct_memory`
and `heap`. Without the fix, `heap` failed in one of two runs.
