# Serving and fetching the stream

## Problem

Subscribers, observers and followers that fell out of the leader's ring all need committed entries from some index.
None of them may hold ring space or delay a commit, and each must find another source when its own fails.

## Decisions

**One protocol and one consumer implementation** (`EntryStream`). Follower catch-up then gets the rotation, verification
and tests of subscribers.

**Polling, not wakeups.** A wakeup is a system call on the sequencer. The live task polls the commit index every
400 µs while it moves, every 1 ms while idle with consumers, and every 5 ms without any. It uses no `Poller`: a consumer
sends only its request, and a failed heartbeat write reveals a close.

**Detecting a source that is cut off.** An idle cluster and a partitioned follower both show a constant commit index.
A "has a leader" flag fails for observers, since two that feed each other would confirm each other forever. Each frame
carries `staleness_ns` instead, which an observer inherits and ages, so it grows in a cycle. Configured cycles are also
cut statically; otherwise the return to a preferred parent would re-form them every 2 s.

**Keeping consumers off the leader.** A subscriber does not know the leader, and the leader changes. The request says
`avoids_leader`, and the leader refuses it. This also sheds consumers from a newly elected leader.

**Delivering `too_slow`.** The socket is full when the timeout expires, so writing an error and closing loses it. The
node frees the slot and keeps the connection, the rest of one frame and the error. `TCP_USER_TIMEOUT` also resets a
connection with a closed window, so it is off on the serving side of this channel.

## What the first tests found

- A source that had just stalled was retried before the deferred leader, which doubled a follower's wait to 600 ms.
  It now goes last.
- A new observer reported unbounded staleness, so at startup its whole subtree moved to the replicas. A node now starts
  at 300 ms: tolerated by its consumers, and not yet preferred by probes.

## Replay rate

`subscriber_benchmark --from 1`: one replica, 1.5 million commands of 336 bytes on average, three runs each, on a
32-core virtual machine with a load average of 10 to 32. The target is 3,000,000 commands/s.

| Source | Million commands/s |
|---|---|
| Ring | 4.2 to 5.3 |
| Log on tmpfs | 2.8 to 3.1 |
| Log on the virtual disk | 1.4 to 1.5 |
| The same with 3 million commands | 1.0 to 1.3 |
| That with `transfer_size_kib = 1024` | 1.3 to 1.7 |

The disk misses the target. `dd` with direct 128 KiB reads got 1.1 GB/s (1.7 GB/s with 1 MiB), and the log needs
1.1 GB/s for 3 million commands/s, padding included. The history task reads synchronously: of 240 µs per read it is
blocked for about half, and verifies, copies and sends in the rest. Reaching the target needs several reads in flight,
which `File` does not offer. That was not tried. It would also saturate a disk that the quorum writes to.

## Read-ahead for subscribers

After half a chunk of sequential reads, a subscriber's reader keeps two chunks of 8 × `transfer_size_kib` queued on one
read thread per process. Replicas and observers keep the synchronous reads. The reader also copies a batch's entries
with one call instead of one per entry; the two changes were measured only together.

One replica, a 16 MiB ring, 839,238 commands (290 MB) on the virtual disk, million commands/s, connecting included:

| Virtual machine | Before | After |
|---|---|---|
| Load average 50 | 0.79, 0.82, 0.91 | 1.59, 1.83, 1.90 |
| Idle | 0.93, 1.08, 1.11, 1.13 | 1.98, 2.01, 2.42, 2.54 |

The target of 3 million is still missed. In the idle run `dd` with direct 1 MiB reads got 1.0 to 1.1 GB/s, not the
earlier 1.7 GB/s, and the replay delivered 0.68 to 0.88 GB/s without counting padding. The history task's largest cost
is now three copies: chunk to window, window to result, result to frame.

Rejected unbuilt: a thread per read, whose exit flushes the TLBs of the hot threads; Linux AIO, whose teardown blocks
the history task; and several read threads, which would take more of the disk that the quorum writes to.

## Replay on a faster disk

The same design on a virtual disk that reads 2.5 GB/s replayed 2.9 million commands (1 GB) at 3.67, 3.82, 4.02 and
4.08 million commands/s. The history thread and the subscriber were each about two thirds busy. So the earlier miss was
the disk's. Direct reads of one file, in GB/s, show that more reads in flight would not help at the 1 MiB in use:

| Read size | 1 in flight | 2 | 4 |
|---|---|---|---|
| 128 KiB | 1.29 | 1.62 | 1.91 |
| 1 MiB | 2.51 | 2.65 | 2.19 |
| 4 MiB | 2.14 | 1.75 | 1.77 |

In a period with much steal time, the disk read 1.3 to 1.6 GB/s at 1 MiB. The released code then replayed 2.92, 3.03
and 3.13 million commands/s, and the current code 1.85, 2.99 and 3.17.

## Subscriber lag

`subscribers.toml` has a chain of a follower and two observers, with 8 subscribers on each observer. Lag had a p50 of
2.7 to 3.1 ms and a p99 of 8 to 18 ms, against a target of 2 ms for the p99.

**Our part was two timers in each observer.** The fetcher did not wake the sleeping sequencer, which polled every
1.25 ms, and the stream server polled every 400 µs. Both are now woken. A replica still wakes nobody, and its poll sets
the batch size for the whole tree. That took the p50 to between 1.1 and 1.3 ms. Serving child nodes before subscribers
was not measured by itself.

**The floor** is a probe with the same bytes and topology, blocking loopback sockets, and no checksum, ring or log. It
uses 1.1 to 1.5 CPUs; flatlog's stream servers, fetchers and subscribers use 2.0. Lag p50 / p99 in ms, runs of 3 to 6 s:

| Condition | Floor | flatlog |
|---|---|---|
| 5 CPUs, the other 27 spin (the benchmark's split) | 0.51 / 3.3, 0.66 / 6.7 | 0.83 / 4.7, 1.06 / 4.8, 1.40 / 13.0, 1.61 / 24.5 |
| 4 CPUs, threads pinned, the others spin | 0.60 / 4.5, 0.62 / 6.9, 0.60 / 5.3 | |
| 4 CPUs, the others idle | 0.49 / 0.81 | |
| 8 CPUs, taken from the generator | | 0.86 / 3.8, 0.93 / 5.0 |
| 3 replicas, which leaves 9 CPUs | | 0.76 / 3.4 |
| 1 replica, which leaves about half of the CPUs | | 0.84 / 2.5 |

With over 4 s of steal time in a run, both had a p99 above 30 ms, and up to 0.6 s (the probe records at most 0.1 s). So the target is missed, and the
floor misses it too on a host whose other CPUs spin. A scheduler trace shows why. A command passes eight wake-ups, and
each has a p99 near 1 ms. A woken thread waited 2.5 to 10 ms for an idle virtual CPU to resume, behind other runnable
threads while other CPUs were idle, or behind the host's own processes for up to 18 ms. Waking the subscribers' CPUs is
25 to 45% of the stream server's samples.

Tried from outside the process, with no gain beyond the noise, and not built:

| Change | p99 in ms |
|---|---|
| A 500 µs scheduler slice for the chain's threads | 9.5, 7.9, 5.9, against 4.8, 13.0, 24.5 |
| A 20 ms slice for the snapshotters | 7.5, 16.9 |
| Each thread pinned, on 5 and on 8 CPUs | 23.7 and 11.2 |
| Idle-priority threads that keep the CPUs awake | 33; with pinning 5.4. The floor had 0.8, and 5.9 with pinning. |

In the quiet pair of runs, commit p50 / p99 was 63 / 115 µs with the subscribers and 60 / 107 without: 1.05 and 1.07
times, within the allowed 1.1.
