# Queries with long results timed out on a healthy cluster

An independent model tester of the libraries found two ways in which such a query ended with `not_leader`.

**Beside short queries** it was sent 350 times in 5 s. `kResultTooLarge` gave the session a credit of 16 long queries, which the replies to
24 short ones used up before the retry left. The request now remembers that its own result is long.

**On a link of 40,000 bytes/s,** a result of 65,536 bytes never arrived. Only a complete reply counted as progress, so the client replaced
the connection every second and started again. Any input now counts, also a part of a TLS record. The request's timeout still bounds the wait.

Neither fix adds work to other requests. **Tests:** `LongQueryTest`.
