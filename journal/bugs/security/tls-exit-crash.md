# A program with a TLS client crashed at exit

Found by an independent model tester of the client libraries.

**Symptom.** SIGSEGV in 55 of 400 exits with an open client, and also with a close in an exit handler.

**Cause.** OpenSSL's exit handler freed its global state while network threads ran handshakes, and before exit handlers
that were registered earlier.

**Fix.** Loading the library initializes OpenSSL with `OPENSSL_INIT_NO_ATEXIT`. Doing so at the first open would be too
late for a program that uses OpenSSL itself. If the library is loaded after such a use, the cleanup still runs, but
first waits for the network threads, which then no longer call OpenSSL.

The test then showed that an open in an exit handler read the destroyed table of configuration keys. That table and
the ledger's type are now never destroyed.

**Cost.** OpenSSL is initialized before `main`, so `CRYPTO_set_mem_functions` comes too late there. After such a late
load, nothing can disable or undo the cleanup. An open then fails with an error, a C client refuses calls, and closing
it does nothing. A process without TLS is not affected. Subscriptions and C++ objects free no OpenSSL object then, and
OpenSSL's cipher, which they use without intel-ipsec-mb, rejects every message. OpenSSL forbids such calls, although with 3.0 neither crashed here.

**Test.** The tests of exit handlers and OpenSSL in tests/clients/test_lifecycle.py, and
`AesGcmTest.RejectsAndErasesMessagesAfterTheCleanupOfOpenssl`.
