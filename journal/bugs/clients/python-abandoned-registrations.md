# Python calls with short timeouts filled the session table

Found by an independent model tester of the client libraries.

**Symptom.** While commits took longer than its timeout, a client without a session used up `max_sessions`, and every
new client got `sessions_full`.

**Cause.** Since a timeout keeps the connection, each call registered again on it and discarded the late grant. The
leader evicts early only the sessions of closed connections. The other clients register independently of any request,
with one registration in flight, so they lack this bug.

**Fix.** The next call continues the pending registration, or takes its grant. A grant that was requested over half a
session timeout ago is dropped, or the first command could get `session_expired`.

**Cost.** None.

**Test.** `test_later_call_uses_an_abandoned_registration_unless_it_may_have_expired`.
