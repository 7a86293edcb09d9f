# A forked worker's own TLS client deadlocked

Found by an independent model tester of the client libraries.

**Symptom.** In 15 of 63 runs, a child that was forked during the parent's first handshakes blocked forever in OpenSSL.

**Cause.** It inherited locks that a network thread held.

**Fix.** A fork waits until no network thread is inside its guard, which is now a reader of a lock that prefers writers. That
delays a fork by at most one step of a handshake or one reload of the certificates.

A tester of that fix found the same deadlock on glibc's locks, in 14 of 126 runs with three host names. A fork now also
waits for lookups, for at most 0.5 s, so that a slow name server does not block it. That tester also crashed a program by an exit
during an open, after a late load of the library. The opening thread now holds the guard too.

**Tests.** `OpensslCleanupGuardTest`, `LinuxNetworkTest.ForkWaitsForALookup`.
