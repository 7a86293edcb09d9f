# One stream for every reader

## Problem

Only the audit reader could continue from an archive, with its own chaining code, and every reader needed an index. `EntryStream`
had 38 fields, and made progress only inside the application's reads. A subscriber that read rarely therefore needed rules that
discounted its pauses, and up to 40 reads to learn of a gap.

## Archive and log

| Option | Result |
|---|---|
| The archive first, and then the nodes | A rolled-back archive would be delivered although the nodes have the true entries. Each start would scan a file. |
| The nodes, and the archive only for what they lack | Under load the reader would change sides at every recycled segment, and each change scans a file. |
| The nodes first, and after a miss the archive to its end | Chosen. `ChainedStream` serves subscribers, audit readers and the event server. |

The archive is tried as soon as one pass finds the entry missing, without the 5 s wait for a stopped node, since it skips nothing. It is
not tried after a conflict: that would deliver more of the wrong history before the error.

Replaying 3,020,000 commands (965 MiB, in the page cache) across the boundary ran at 2.81, 2.84 and 3.09 million commands/s.

## Starting at a time

Log time never decreases, so the reader bisects, with one request for one entry per step. That needs no new frame, and works against
nodes of 0.3.0. An index of times on each node was rejected unbuilt, because a start is rare. In an archive the search bisects the
files by their first entries, and scans one. With process start, three runs each at a load average of 50: 110 to 211 ms in a log of 512 MiB, and
75 to 211 ms in the archive.

A start is valid only if the entry before it is known to be earlier. Otherwise entries may be missing, and that is a gap.

The first design found the position within the first read, and reported index 0 until then. The C API takes 0 for the default, so a
consumer that saved it would have restarted at index 1. `latest` would also have missed a command that was submitted between the open and the
first read. The constructor now searches. `earliest` stays lazy, since its entry is the next to be recycled.

## The background thread

`BackgroundStream` reads a `ChainedStream` into a queue of 1 MiB. The simulator runs everything below it.

Stopping the thread at its first error would be simpler, but a caller that reads a minute later would then skip entries that a
restarted node has meanwhile offered. So the thread keeps trying after a gap or an outage, and success discards the error. A conflict or an
index beyond the log is final, because later entries of another history must not supersede it.

Million commands/s, 1.5 million commands of 335 bytes from one replica, alternating runs on a shared host:

| Source | In the caller | On the thread |
|---|---|---|
| Ring, at high priority | 4.91, 4.91, 4.36, 5.04, 4.15 | 5.21, 7.29, 9.27, 7.36, 7.27 |
| Ring, competing with a load average of 68 | 2.95, 3.26, 3.39, 2.71, 3.07 | 2.86, 2.97, 2.63, 2.82, 2.90 |
| Log on tmpfs, the same | 2.20, 2.24, 3.04, 2.15, 2.88 | 2.31, 2.68, 2.90, 2.56, 3.47 |

With a free CPU, receiving and verifying overlap with the caller's work. Without one, the ring's median fell by 7%. The queue's copy replaces
the one that merged frames. The cost is a thread, a second buffer, and one more wakeup before each batch. At about 100,000 commands/s, the lag from
the log timestamp had a p50 of 504, 487 and 461 µs before, and 496, 505 and 468 after; its p99 was 2.0, 1.5 and 1.6 ms, and then 2.0, 3.4 and 1.7.

## The split

`StreamCursor` verifies the chain, `SourceSelector` has one `SourceState` per node, and the pure `classify_outage` decides what follows
a failed pass. The simulator's traces of 40 seeds were identical before and after it.

## Replay rates of 0.4.0

One subscriber over loopback, with entries of 336 bytes on average, on a busy 32-core virtual machine. Measured with
`build/release/tests/benchmark/subscriber_benchmark --config cluster.toml --from 1`; without `--from` it measures the lag.

| Entries are in | Million commands/s |
|---|---|
| The ring | 5.2 to 9.3 |
| The log, on tmpfs | 2.3 to 3.5 |
| An archive in the page cache, and then the log (`--archive`) | 2.8 to 3.1 |
| The log, on a virtual disk that reads 1.0 to 1.1 GB/s | 2.0 to 2.5 |
| The log, on a virtual disk that reads 2.5 GB/s | 3.7 to 4.1 |

Finding a [time](../docs/guide/consuming.md#where-to-start) among 3 million commands takes 0.1 to 0.2 s. Each disk row is four replays, of 0.8 and 2.9 million commands, from one replica with a 16 MiB ring on an idle machine.
For subscribers a node reads ahead, one read of 8 × `transfer_size_kib` at a time. That can saturate its disk, so
replay long histories from an observer.
