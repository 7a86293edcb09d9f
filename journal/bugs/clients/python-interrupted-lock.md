# An interrupt left the Python client locked

Found by an independent model tester of the client libraries.

**Symptom.** After a `KeyboardInterrupt` that the application kept, each call on that thread raised `RuntimeError`, and
other threads blocked beyond their timeouts.

**Cause.** The lock was held by a generator under `contextlib.contextmanager`. An exception in that wrapper left the
generator suspended for as long as the traceback lived.

**Fix.** An ordinary method holds the lock in its own frame, and takes the call as an argument. `threading.Event` has
the same weakness, so the keep-alive thread is stopped through a `SimpleQueue`. A session is used only once its thread
has started.

**Cost.** None.

**Test.** `test_client_stays_usable` in clients/python/tests/test_interrupts.py.
