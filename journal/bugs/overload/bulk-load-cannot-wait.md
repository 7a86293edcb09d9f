# A bulk load in C, Go or Java could not choose to wait

**Found by.** An independent model tester of the [limit in an overload](../../standing-queues.md).

**Symptom.** A burst that fitted the window, and that 0.4.0 served whole, could get `queue_full` from the library.

**Cause.** Only C++ had `waits_in_overload`.

**Fix.** The flag `FLATLOG_CLIENT_WAIT_IN_OVERLOAD`, and `WaitInOverload` in Go and Java. No layout or symbol changes, and Java keeps the constructor of 0.4.0.

**Failed attempt.** Setting the flag in Python. Its calls already wait, because they submit again what the library refuses. With the flag they do not slow down, so
the leader refuses them. 16 processes sent 12,000 commands of 400 bytes each to three replicas with emulated writes of 5 ms and 64 KiB, on a loaded machine.
The table has the share that got `busy`, in three runs:

| Window | 0.4.0 | Without the flag | With it |
|---|---|---|---|
| 256 | 7%, 14%, 14% | 0%, 0%, 0.4% | 0%, 49%, 0% |
| 1,024 | 40%, 19%, 18% | 3%, 9%, 9% | 78%, 78%, 77% |

So the flag suits a load that has the cluster nearly to itself. Beside many active clients, submitting again after `queue_full` loses fewer commands.

**Cost.** One test of a flag at open. Not timed.

**Tests.** `tests/clients/test_bulk_load.py`, and `test_batch_waits_when_the_library_refuses_a_submit_with_queue_full` for Python.
