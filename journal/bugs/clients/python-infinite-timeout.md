# An infinite timeout raised OverflowError in Python

Found by an independent model tester of the client libraries.

**Cause.** A call with `timeout_s=math.inf` that continued an earlier dial passed the remaining time to
`SimpleQueue.get`.

**Fix.** The wait is limited to `threading.TIMEOUT_MAX`. It costs nothing.

**Test.** `test_call_with_an_infinite_timeout_continues_a_dial`.
