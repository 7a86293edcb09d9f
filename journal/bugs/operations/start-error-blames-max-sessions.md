# Start errors named max_sessions without evidence

**Found by.** A review of the client fixes.

**Symptom.** The gateway advised checking `max_sessions` when the leader had not answered the registration.

**Cause.** The gateway and the C library named the limits whenever they knew a leader and had no session.

**Fix.** `describe_replicas` names `max_sessions` and `max_window_slots` only if a session's last registration reply was `kSessionsFull`.

**Cost.** The text of the error changed.

**Test.** `test_start_error_after_an_unanswered_registration_names_no_session_limit`.
