# A child that was forked while another thread opened a TLS client hung in its own open

Found by an independent model tester of the client libraries.

**Symptom.** Two Python threads opened and closed TLS clients while the main thread forked. Within five forks, a child blocked forever in
`flatlog_client_open`.

**Cause.** `TlsContext` called `populate_code_pages`, which holds the loader's mutex for milliseconds. glibc does not reset that mutex in
a child. The call also read every library of the application into memory at each open.

**Fix.** Only a server populates its code pages, as it already did. Freeing a context, the pending handshakes and a network thread's OpenSSL
state takes OpenSSL's locks, so these now hold the guard that a fork waits for. No hang was seen there.

**Cost.** A client can take a page fault the first time that it runs a part of the TLS code, as for its other code.

**Test.** `TlsResumptionTest.ClientContextNeedsNoMutexOfTheLoader`.
