# Query results of up to 64 KiB

## Problem

An embedded state machine could store 4,000 bytes with one command, but needed 63 queries to read them, which were not atomic. Every
queue, held reply and client buffer is sized for results of 64 bytes, and datagrams cannot carry more than a packet.

## Options

| Option | Result |
|---|---|
| Size every reply for the type's maximum | Each reply queue would hold about 100 requests instead of 60,000. |
| The application marks a query as long | A new method or flag in five languages, and callers must know the size beforehand. |
| Every query of such a state machine uses TCP | Short queries lose their datagrams, and a client of 0.3.0 closes the connection at a long frame. |
| The leader refuses, and the library asks again | Chosen. No submit method changes. |

A query without the flag gets `result_too_large`. The library repeats it on its connection with the flag, and keeps the flag until 16 results in a
row are short. So a query may be executed twice, which has no effect. Nodes of 0.3.0 ignore the flag.

The sequencer copies the result into a pool, and the reply carries a pointer to the client agent, which copies it to its output. A full pool, or a client with 1 MiB unsent, gives
`busy`. Disconnecting such a client, as for other replies, would make it repeat the same queries forever. The pool is
`queue_size_kib`, so there is no new key. Clients allocate each long result; a preallocated buffer would cost every session 1 MiB for a feature that few use.

The method has a new name, since an overload of `execute_query` would make existing programs fail with `-Woverloaded-virtual`.

## Measurements

Median µs of 1,000 sequential queries from Python, three runs, three compact replicas on loopback, on a busy host. They include the test's
state machine, which computes each byte with a division.

| Result | Median |
|---|---|
| 64 bytes | 93, 101, 100 |
| 4,000 bytes | 147, 156, 151 |
| 65,536 bytes | 886, 1,054, 965 |
