# No session was granted while a commit took over 1 s

Found by an independent model tester.

**Symptom.** With 1.1 s for each disk write, the command line and the C library failed after 30 s, and left 57 sessions
in the table.

**Cause.** A connection was replaced after 1 s of silence. Unlike a retried command, a retried registration is a new
entry, which took as long again.

**Fix.** While a registration is pending, the session probes its connection after half of the timeout, with a keep-alive
without a session, which every version refuses at once. After 60 probes it registers again. Python probes with
`watch_leader`.

Doubling the timeout was rejected: at 2.2 s per commit it needs over 5 s, the default timeout, and leaves two sessions
behind.

**Cost.** Two small requests per second during a slow registration.

**Test.** `ClientSessionTest.SlowRegistrationIsRepeatedOnlyAfterManyTimeouts`, and
`test_slow_registration_is_not_repeated_while_the_leader_answers` in clients/python/tests/test_connections.py.
