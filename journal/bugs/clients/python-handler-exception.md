# Python discarded a signal handler's TimeoutError

Found by an independent model tester of the client libraries.

**Symptom.** With a SIGALRM handler that raises `TimeoutError`, a subscription read on, and one `execute_commands` in
about 100 spun forever with the client's lock held.

**Cause.** The retry loops caught `OSError` around all of their code. An exception between numbering the requests and
recording them as in flight left them in no set that is ever finished.

**Fix.** The loops catch only the package's own `TransportError`. One function converts an `OSError` to it, around
single socket calls, and only if it has an `errno`. Connecting and the TLS handshake are now non-blocking, because a
socket timeout raises the same `TimeoutError` as a handler.

**Cost.** None measured. A handler's `OSError` that has an `errno`, raised exactly at the return of a socket call, still
counts as a failed connection, after which the call retries correctly.

**Test.** clients/python/tests/test_interrupts.py, with `TimeoutError`.
