# TLS without allocation on hot threads

Problem: OpenSSL 3.0 allocates while writing records, on errors and on key updates, and first touches
its record buffers on the thread that fills them.

| Option | Verdict |
|---|---|
| Own record layer over EVP, with the handshake's traffic secrets | Not built. It needs no allocator hook, but is hand-written cryptographic protocol code. |
| SSL_MODE_RELEASE_BUFFERS over a pool | Not built. Less memory, but stalled clients hold buffers, so the pool needs the worst case anyway. |
| Buffers kept and pre-touched; lock-free pools for the rest | Chosen. Zero allocations and faults in the tests, including first use, key update, corrupt record and close. |

Client connections use 4 KiB records to shrink the write buffer, and cost 40 KiB each on the node.

Single runs on a busy machine (load average about 18 on 32 CPUs): a 256-byte loopback echo took 22 to
24 us at p50 against 14 to 18 in plaintext; one dial took 3 to 4.7 ms; 10,000 dials on four threads at
each end took 4.3 and 4.9 s. That is close to the 5 s timeout, after which the caller dials again.
The handshake cost was not optimized further.

Failed: SSL_want instead of SSL_get_error, to avoid the error queue. After a fatal alert in the
handshake it still reports "reading", so a wrong CA looked like a timeout.

The pools were later removed, and the first option built: see [tls-records.md](tls-records.md).
