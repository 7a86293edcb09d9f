# C, Java and Go clients

## Problem

Gateways are written in Java, Go or C. The Python client shows what a port costs: 1,400 lines that repeat the retry rules,
and faults of their own (a deadlock in `close`, a rejection reported as `not_leader`). A port would also miss any later
transport. So all three wrap the C++ client. The targets were 200,000 commands/s from one process, at most 20 µs more than
C++ at p50, and an interface that allocates nothing.

## Who owns the event loop

`EventLoop` is single-threaded, and Java and Go programs submit from many threads.

| Option | Assessment |
|---|---|
| A queue to a thread that owns the loop | Not built. Every command wakes a thread on the way out as well as on the way back, and one wake-up measures about 30 µs here (30 against 59 µs at p50, at 20,000/s). |
| A mutex, held during a blocking poll, and an interrupt | Not built: the same wake-up. |
| A mutex, and a sleep on the loop's descriptor outside it | Chosen. The submitter writes to the socket itself. It needed `get_wait_descriptor` and `get_wait_timeout_ns`. |

The mutex is in the C library, so Java and Go have no locking beyond the guard on `close`. The sleep is capped at 100 ms, so
a new request's timers rarely end before it and the submitter need not wake the poller.

## One write per command

I expected contending threads to batch each other's writes, and forgot the single fast submitter. A write takes about 8 µs,
so it fell behind at 200,000/s. The p50 of each run, in µs, with one submitting and one sleeping thread:

| Step | C | Java `Client` | Go `Client` |
|---|---|---|---|
| A write per submit, unless another submitter waits | 1,165,000 to 1,593,000 | 1,414,000 to 2,471,000 | 1,808,000 to 2,803,000 |
| Only: spin up to 20 µs for the mutex | 833,000 | | |
| Only: within 10 µs of a write, leave it to a sleeping poller | 82, 103 | | |
| Both | 56, 92 (p99 1,390 and 6,771) | | |
| And a submitter does not write while the poller waits for the mutex | 59, 84, 90 (p99 161 to 754) | 60, 81, 110 | 432,000 to 573,000 |
| And the caller says that a poller exists (`FLATLOG_SUBMIT_COALESCED`) | 62, 68, 68 (p99 164 to 172) | 62, 76, 86 | 80, 100, 132 |

Inferring a poller from its being asleep failed for Go, presumably because its dispatcher is mostly outside the C call under
load. With the flag there is no inference, and a single-threaded caller keeps the plain meaning of "sends at once".

Go's `Client` still misses the 20 µs at 200,000/s (32 µs above C), and meets it at 20,000/s (13 µs). Its p99 of several
milliseconds was not investigated. The spinning `EventLoop`s of all three languages are within the noise of each other
(docs/c.md).

## Many callers, and default flags

Closed loops on a quiet 32-core machine, in thousands of commands per second, three alternating runs:

| | C, 256 in flight | Java, 200 blocking threads | Go, 2,000 goroutines |
|---|---|---|---|
| Before | 126, 88, 122 | 61, 65, 81 | 370, 461, 468 |
| Only the changes to the C library | 1,010, 1,106, 1,167 | 74, 76, 92 | 332, 460, 399 |
| And those to the dispatchers | | 254, 308, 333 | 751, 741, 768 |

With one caller, p50 was 89 to 111 µs before and 84 to 98 after in C, 109 to 132 and 110 to 115 in Java, and 129 to 140 and
121 to 138 in Go.

I expected the session's mutex to be the common cause, because waiters that sleep on it are woken one by one. That was
mostly wrong: each language had its own serial step.

- **C made one write per request.** The fourth and later submits of a burst now share writes. A caller with default flags has not
  promised to poll, so a thread of the library sends the tail of a burst. Sparse requests are written as before.
- **One read took at most 50 replies** with the default window. Buffers of 64 KiB alone raised C from 829 and 779 to 1,013 and 945
  on a busy machine.
- **A submit that finds the mutex locked now queues its request** for the holder. With the old dispatchers, the library's changes
  gave Java 14 to 21% and Go nothing. The new dispatchers were not measured without it. The price is that a refusal can arrive as
  a completion. The queue's limit first counted unfinished requests instead of free window slots, which gave even a single
  thread such completions after a late reply.
- **Java's dispatcher spent about 5 µs on each wake-up.** It now puts the answered calls in a queue, and each caller that wakes up
  wakes two more. The dispatcher also empties the queue, so a stalled caller delays nobody. A fixed tree of wake-ups would.
- **Go's dispatcher finished every call**, so four cores were as fast as nine. A new goroutine now finishes each batch of 32 or
  more: 519, 579 and 608 against 475, 415 and 412 on a busy machine. Before that, the queue, a sharded table of calls and a
  receive instead of a `select` had together raised it from 372.

At a load average of 60, runs of one variant differed by a factor of two, so the first comparisons showed nothing.

## Smaller decisions

- **Errors are a struct that the caller passes.** A thread-local last error does not work in Go, where a goroutine can change
  threads between two calls.
- **cgo allocated three times per command.** I had avoided the pointer check for the payload, but the opaque handle is checked
  too. It is passed as `uintptr_t` now. A test counts the allocations in both languages.
- **JNI passes structs as bytes**, in a direct buffer that Java decodes, so the binding calls no Java method.
- **The jar contains both shared libraries**, so that it is one file to deploy.
- **The Go module's host is `flatlog.internal`**, which nobody can register. The `.git` in its path lets Go skip the HTTP
  discovery. `go get` would still ask the host about shorter paths, so the guide uses `go mod download`.
- **The gateway journals ids, not sessions.** A session's sequence numbers die with the process.

## A name with several addresses

Splitting the 5 s deadline between addresses would delay every dial by seconds, and a subscriber gives up sooner. Racing whole
handshakes could open two peer connections, of which the loser might replace the winner at the other end. So C++ races only
the TCP connects, 100 ms apart, and remembers which address to start with.

## The clients of 0.4.0

One process and one session send 64-byte deposits, and check every result. Each interface has three runs of 2 s, after
1 s of warm-up. The machine is a 32-core AMD EPYC virtual machine. The three replicas had their logs on tmpfs and used
plaintext on loopback, so the figures compare clients and are not durable commit times.

```sh
flatlog cluster --directory /dev/shm/demo --replicas 3 --set allow_volatile_storage=true --set segment_count=8 &
taskset -c 16-24 scripts/benchmark_clients.sh /dev/shm/demo/cluster.toml                 # generator_cpus of cluster.toml
taskset -c 16-24 scripts/benchmark_clients.sh /dev/shm/demo/cluster.toml 200000 20000    # at fixed rates
```

### Throughput

Each caller submits its next deposit when it has the result of the last. The figures are the ranges of the runs. In C, up to
14 submits of a run found the window full; no other command failed. [Python](python-client.md#the-rates-of-040) has its own table.

| Callers | Commands/s | p50 (µs) | p99 (µs) | p50 with one caller (µs) |
|---|---|---|---|---|
| C, one thread with 256 in flight, default options and flags | 1,010,000 to 1,170,000 | 197 to 240 | 400 to 412 | 84 to 98 |
| Go, 2,000 goroutines in `ExecuteCommand` | 741,000 to 768,000 | 2,205 to 2,268 | 6,643 to 7,009 | 121 to 138 |
| Java, 200 threads in `executeCommand` | 254,000 to 333,000 | 586 to 773 | 999 to 1,407 | 110 to 115 |

### Latency at fixed rates

Deposits are due at fixed intervals, whether or not earlier ones were answered. A latency runs from that instant until the
application has its result. Each figure is the median of the runs; no command failed.

| At 200,000 commands/s | Interface | p50 (µs) | Highest p50 (µs) | p99 (µs) |
|---|---|---|---|---|
| One thread submits and spins on the poll | C++ `EventLoop` | 57 | 59 | 135 |
| | Java `EventLoop` | 59 | 60 | 129 |
| | Go `EventLoop` | 56 | 62 | 135 |
| One thread submits, and another sleeps in the poll | C | 68 | 68 | 170 |
| | Java `Client` | 76 | 86 | 978 |
| | Go `Client` | 100 | 132 | 4,766 |

| At 20,000 commands/s | Interface | p50 (µs) | Highest p50 (µs) | p99 (µs) |
|---|---|---|---|---|
| One thread submits and spins on the poll | C++ `EventLoop` | 30 | 35 | 102 |
| One thread submits, and another sleeps in the poll | C | 59 | 63 | 153 |
| | Java `Client` | 62 | 64 | 164 |
| | Go `Client` | 72 | 74 | 245 |

Waking a sleeping thread costs about 30 µs on this machine, in any language. A `Client` also allocates for each command,
and in Go it wakes a second goroutine. Use an `EventLoop` where the tail matters.
