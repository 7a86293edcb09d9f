# Connections were in memory that was not locked

Found by an independent model tester who inspected the code.

**Symptom.** After one command on each of 400 TLS connections, about 200 plaintexts were in mappings that could be swapped or migrated.

**Cause.** `mlockall(MCL_CURRENT)` covers no later mapping, and glibc maps a thread's heap at its first allocation. A network thread that was idle
until then put its connections there.

**Fix.** A node takes each connection, with its TLS state, buffers and datagram socket, from a pool in the arena, which has huge pages.
A dedicated node also locks all later mappings, for the objects that other background threads hand to hot ones.
[hot-thread-faults.md](../../hot-thread-faults.md) has the options.

**Cost.** The pool keeps the memory of the highest number of connections. In a dedicated embedded server, the pages that the program touches
in later mappings are locked too.

**Test.** `ConnectionMemoryTest`, `BlockPoolTest`, `HotThreadTest.DedicatedNodeLocksLaterMappings`.
