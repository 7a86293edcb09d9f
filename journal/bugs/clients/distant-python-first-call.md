# A distant Python client's first call was refused

**Found by.** An independent model tester of the consumer fixes.

**Symptom.** With TLS, five healthy replicas and a round trip of 320 ms, the first call ended with `RefusedError` after 10 s.

**Cause.** The handshake takes 1.28 s, and the timeout doubled only after a round of all replicas: 5 × (0.3 + 0.6 + 1.2) s.

**Fix.** Until a round trip is measured, each timeout doubles the next one, up to 2.5 s. That call now takes 4.4 to 6 s.
The limit keeps a client that starts during an outage from waiting 10 s for one silent replica.

**Cost.** A new client whose first two replicas are silent reaches the third after 0.9 s instead of 0.6 s. One that starts while all are
silent waits 2.5 s for each from the fifth attempt on.

**Other clients.** The C++ client, which C, Java and Go use, dials all replicas at once with a timeout of 5 s. On the same link,
`flatlog_client_open` took 3 s, and `flatlog ledger deposit` 3.5 s.

**Test.** `test_first_connection_to_distant_replicas_needs_only_one_round`.
