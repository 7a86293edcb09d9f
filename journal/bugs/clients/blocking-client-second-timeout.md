# BlockingClient could take twice its timeout

**Found by.** An independent model's reading of the code.

**Symptom and cause.** After `kSessionExpired`, `execute_command` submitted the command again with the full timeout.

**Fix.** Each submit gets only the time until the call's deadline. If none remains, the command is not sent, and the status is
`kSessionExpired` or `kNotLeader`.

**Cost.** A call with a timeout of 0 now sends nothing.

**Test.** `BlockingClientTest.RetryAfterSessionExpiryGetsOnlyTheRemainingTimeout`.
