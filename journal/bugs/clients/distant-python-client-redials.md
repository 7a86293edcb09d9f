# A distant Python client reconnected for every command

Found by an independent model tester of the clients and consumers.

**Symptom.** With a round trip of 320 ms to a healthy cluster, deposits took 2.5 to 5 s, or ended with `OutcomeUnknownError` after 10 s.

**Cause.** Each success reset the silence timeout to 3 election timeouts, which was below the round trip.

**Fix.** The timeout is at least 4 round trips ([later 6](python-tls-handshake-exceeds-timeout.md)).
Each connection measures one as the lower of half its handshake and the wait for its
first notice, so that a single pause of either process does not inflate it.

**Cost.** With the default timeouts, a client more than 75 ms away detects a silent leader later.
The first connection still has to [double its timeout](distant-python-first-call.md) until a handshake fits.

**Test.** `test_round_trip_above_three_election_timeouts_causes_no_retry`.
