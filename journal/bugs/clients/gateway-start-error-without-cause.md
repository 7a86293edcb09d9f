# The C++ gateway's start error named no cause

**Found by.** An independent model tester of the clients.

**Symptom.** At a full session table the gateway exited with only "replica 1 at ...: serving".

**Cause.** It printed `describe_replicas`, which does not cover the session.

**Fix.** It names the cause as the C library does, and also starts if only standby connections are missing.

**Cost.** None.

**Test.** `test_start_error_at_a_full_session_table_names_the_limit`.
