# A distant Python client's TLS handshakes timed out

Found by an independent model tester of the consumer fixes.

**Symptom.** With TLS and a round trip of 150 ms, 26 of 35 handshakes with healthy replicas failed. After a leadership transfer, a deposit
took up to 5.8 s instead of 1.1 s.

**Cause.** The timeout of 4 round trips assumed that a handshake with TLS takes 3. It takes 4.

**Fix.** The timeout is at least 6 round trips.

**Cost.** With the default timeouts, a client more than 50 ms away detects a silent leader up to 2 round trips later.

**Test.** `test_silence_timeout_exceeds_a_tls_handshake_of_four_round_trips`.
