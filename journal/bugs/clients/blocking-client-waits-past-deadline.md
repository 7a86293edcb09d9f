# BlockingClient waited for a leader after its deadline

**Found by.** A review of the client fixes.

**Symptom.** A call without a leader exceeded its timeout by the time that the process was paused.

**Cause.** The loop counted waits of 20 ms, however long each took.

**Fix.** It also ends when the clock reaches the deadline.

**Cost.** One clock read per wait.

**Test.** `BlockingClientTest.WaitForALeaderEndsAfterAPauseBeyondTheDeadline`.
