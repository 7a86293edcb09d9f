# Java encoded user data that the ledger declines

**Found by** an independent model tester of the clients, from reading the code.

**Symptom.** `CardRequest.encode` and `LedgerRequest.encode` accepted any length. The command then entered the log, and got `malformed_request` without a cause.

**Fix.** Both allocate through one function, which throws `IllegalArgumentException` above 512 bytes in all, as Python's encoders raise `ValueError`.

**Test.** `ClientTest.java`, at and above each limit.
