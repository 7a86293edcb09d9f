# Protecting TLS records outside libssl

## Problem

With TLS, the client p99 at the peak was 4.0 times that of plaintext, against a target of 1.25. In a profile, the
followers' sequencer threads alone spent 0.6 CPUs in libssl and libcrypto. The delay was in the stages outside
commit: the commit p99 was 150 µs in a run whose client p99 was 922 µs.

## The cipher

Nanoseconds to seal one AES-128-GCM message, with a random one of 4,000 keys. One run, AMD EPYC with VAES, Debian 12.

| Library | 64 B | 400 B | 4 KiB | 16 KiB |
|---|---|---|---|---|
| OpenSSL 3.0 EVP | 642 | 668 | 1,896 | 6,039 |
| nettle | 180 | 324 | 2,594 | 9,950 |
| libgcrypt | 279 | 360 | 1,502 | 4,523 |
| GnuTLS | 172 | 250 | 1,761 | 7,184 |
| intel-ipsec-mb 1.3 | 84 | 118 | 414 | 1,392 |

EVP has a fixed cost of about 350 ns even with a warm key. The leader seals over 400 MB/s for its followers, so the
bulk rate matters too. intel-ipsec-mb exists only for x86-64, so EVP stays as the fallback, and the sanitizer presets
test it. Its two runs at the peak had too much steal time to compare. Kernel TLS was not built: this kernel has no `tls` upper-layer protocol.

## Decision

OpenSSL performs the handshake, and hands over the secrets through its key log callback. It sends no ticket and does
not read ahead, so both sequence numbers start at 0 and no byte stays in it. `TlsStream` does the rest.
[tls-memory.md](tls-memory.md) had rejected this unbuilt, as hand-written protocol code. It is about 300 lines, and it
removed the allocator hooks, three lock-free pools, a `.preinit_array` entry and a custom BIO. A bulk connection now
also sends four records with one system call. The gains of the parts were not measured separately.

Client p50 / p99 in µs at the peak on `emulated`, in alternating runs of 3 or 4 s, with the steal time:

| Code | Plaintext | TLS | p99 ratio |
|---|---|---|---|
| libssl records (last published) | 133 / 326 | 291 / 1,311 | 4.0 |
| libssl records, under `perf` | | 221 / 922 (2.2 s) | |
| Own records | 115 / 293 (0.07 s) | 113 / 240 (0.19 s) | 0.82 |
| The same, later commit | 96 / 196 (0.05 s) | 122 / 324 (0.22 s) | 1.65 |
| | 99 / 243 (0.03 s) | 101 / 201 (0.01 s) | 0.83 |
| | 126 / 438 (0.87 s) | 123 / 330 (1.31 s) | 0.75 |

The runs differ more among themselves than between the transports; the best of each are 196 and 201. Hot threads had no
allocation, page fault or blocking switch. TLS is now 3.5% of the generator's samples, 2.5% of the client agents' and
under 10% of the peer agents'. Both pairs on `disk` fell into a period with over 40 s of steal time per run, and say
little: p99 77 against 110 ms, and 62 against 72 ms.

Killing the leader twice at the peak with TLS gave gaps of 29.5 and 27.7 ms (target 50), without misses. The gap needs
no handshake, since sessions hold standby connections. The p99 between the kills' windows was 393 µs.

## What remains

- Opening 2,000 sessions makes 10,000 handshakes, with the standby connections. It adds 10 to 15 s on the three
  background CPUs that run both ends. Of those threads' samples, 82% are in libcrypto, libssl and libc (mostly the
  allocator), 17% in the kernel and 1% in flatlog. Session resumption was not tried.
- intel-ipsec-mb stores to a global error variable in every call, so all threads share that cache line.
- Found by the interoperability test: a read that stopped after one full buffer returned nothing when padded session
  tickets preceded the data. The bound on one read now allows for 64 KiB of records without data.
