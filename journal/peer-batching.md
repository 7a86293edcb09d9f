# Fewer packets and bytes between replicas

## Problem

The leader sent [1,759 bytes for a command of 285](overload.md#why-the-leader-sends-1700-bytes-for-a-command). Each poll of the sequencer sent a batch to
every follower, whatever a packet costs. A batch above four packets went to TCP, so a loaded link changed carriers constantly, and each packet of a datagram batch
repeated the 104 bytes of the append request.

## Options

| Option | Outcome |
|---|---|
| GSO over the existing packets | Not built. Segments must be of equal size, and packets ended between entries, so padding would waste about 170 bytes in 1,400. |
| **One packet per batch, in fragments** | Kept. It has one header, one tag and one system call, and 8 bytes per fragment. A lost fragment loses the batch, but Raft already discards everything after a gap. |
| Selective retransmission of fragments | Not built. It needs a send and a reorder buffer per stream, and TCP does it once the circuit breaker trips. |
| The old format for peers of 0.3.0 | Not kept. Those links use TCP during an upgrade, which costs about 10 µs. |
| A window of batches, clocked by acknowledgements | Not built. A follower acknowledges after its write, so entries held for that would miss its next write. |
| **An interval from the round trip** | Kept. The sample is the age of the latest batch that a response covers, which under load excludes the write. It needs no field, and works over TCP too. Fewer batches also mean fewer acknowledgements. |
| A shorter entry header in the log | Not built: it changes every format, and saves 7%. |
| **Packing on the wire** | Kept, except over loopback. The receiver recomputes the chained checksums, so the frame carries the last one; otherwise a fault of the codec would yield valid entries. |
| Compressing payloads | Not built. The gain would depend on the benchmark's padding. |

## Results

The peak for 3 s with 200,000 accounts, on a quiet 32-vCPU machine with more than two peer threads; three alternating runs. Times are in µs.

| Case | Before: p50; p99 | After |
|---|---|---|
| Loopback | 122, 116, 101; 226, 213, 187 | 115, 106, 104; 211, 202, 198 |
| 10 Gbit/s, TLS, MTU 1,500 | 270, 230, 228; 1,032, 524, 553 | 264, 258, 211; 741, 635, 436 |
| The leader's MiB in those runs | 2,066 to 2,089 | 1,783 to 1,821 |
| Its packets, in thousands, of which about 1,200 are replies; an offload counts as one | 1,922 to 1,989 | 1,860 to 1,963 |
| Loopback, 1,200,000/s over 64 connections, two peer threads | 1,036, 750, 819; 1,802, 1,204, 1,491 | 889, 901, 901; 1,556, 1,638, 1,491 |

The bytes fell by 13%, which packing alone explains; the new runs also relayed for 2 s, apparently before the load. **The latencies do not differ beyond the noise.** The round trip here is tens of
microseconds, so the interval is shorter than a poll, and the old code's TCP had segmentation offload already. I had expected GSO to show. The three changes were not timed
separately. The interval's effect is shown only by `AppendPacerTest`: 100,000 batches/s become 20,000 at a round trip of 1.6 ms, and about 2,000 behind a queue of 4 ms. It is meant for
[networks that are limited by packets](separate-machines.md).
