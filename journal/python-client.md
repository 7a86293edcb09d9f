# Python client

The package binds to the C library with `ctypes`. Up to version 0.3 it was a second implementation of the protocol, which
the second half of this entry describes.

## Problem

The second implementation had 1,988 transport lines, its own faults, no datagrams and no archives, and every fix to the
subscriber had to be made twice. Its documented behavior under signals, forks and threads had to survive the change.

## Binding

| Question | Options | Choice |
|---|---|---|
| Calling C | A CPython extension could create completions about three times as fast (estimated, not built). It needs `Python.h` in every build and a second library in the wheel. | `ctypes`, with one call for each batch. One wheel serves every Python version. |
| Keep-alives | A Python thread needs the interpreter lock, cannot start in an exit handler, and shares a lock with the calls. | The library's thread, with `FLATLOG_CLIENT_BACKGROUND_POLL`. It starts to poll only after the first request. |
| A timeout that restarts on progress | With a timeout per request, the tail of a slow but advancing window fails. | No native timeout, and `flatlog_client_expire_requests` when the call ends. It also keeps the requests of an interrupted call from being retried later. |
| Signals | A handler runs only between native calls, and a signal that another thread receives ends no system call. | Each native wait is at most 20 ms. |
| An exception just after a native read | The count of the batch would be lost, which is a gap. | `list.extend(starmap(read, ...))` stores it without a bytecode in between, and the next call decodes the batch again. |
| The logger `flatlog` | A callback would run on native threads, also during the interpreter's exit, and would discard a `KeyboardInterrupt`. | The library queues its messages, and each call forwards them. |
| A `Config` object | A second way to configure the C library. | A temporary `cluster.toml`, unless the object equals its file. |

Behavior that changed: the package needs Linux, and a compiler unless it comes as a wheel. It refuses unknown keys in
`cluster.toml`, like the other clients. It has a connection to each replica. A renewed certificate is used after up to 0.5 s
instead of at once.

The scripted nodes of the tests had to follow the protocol more closely. They had sent one heartbeat and then nothing,
notices without a checksum, and stale heartbeats that claimed to have the entries. The old subscriber accepted all three.
One documented rule was missing in C++: that a new subscription does not wait again for the nodes of the last gap.

## Speed

Commands of 64 bytes per second, three alternating runs on a quiet 32-core machine, with the default window:

| | Second implementation | Binding |
|---|---|---|
| 200,000 pipelined | 364,000, 354,000, 338,000 | 565,000, 915,000, 842,000 |
| 200,000 subscribed | 708,000, 439,000, 376,000 | 1,127,000, 1,128,000, 1,131,000 |
| One at a time, p50 in µs | 148, 124, 142 | 147, 111, 142 |

On a busy Xeon the binding costs about 1.75 µs of CPU per command: 0.55 in the cycle collector, 0.45 to create the completion,
0.25 to check and pack the request, and the rest in the library and the kernel. Two attempts on the first two parts failed:

| Attempt | Thousands per second, without and with it |
|---|---|
| Decode a run of equal successes with `zip` and `starmap`, without a bytecode per command | Busy Xeon, median of 7: 579 and 580. In isolation it saved 0.2 to 0.3 µs. |
| `PyObject_GC_UnTrack` on each completion, through `ctypes` | Busy Xeon, median of 11: 550 and 589. Quiet machine, 12 runs: 593 to 988 and 553 to 1,048. The call costs most of what it saves. |

Both were removed. The runs in the first table still had the second. More needs an extension module.

## The first implementation

Python needs commands, queries and subscriptions with the guarantees of the C++ library. The client was written from
the protocol documents alone, to test them. Every byte layout was right on the first run. The gaps were in behaviour:
which certificate fields to check, what to do with a `leader_id` that `cluster.toml` lacks, how long silence is, that
closing a connection at the first `not_leader` turns the other refusals into unknown outcomes, and that the log holds
declined commands. They are now in the documents.

### Design

- **The caller's thread does the I/O.** An I/O thread would add two interpreter-lock handovers to each call (reasoned,
  not built). The keep-alive thread has its own connection, so it shares no lock with calls and cannot use up their
  timeouts.
- **One engine.** A single call is a pipeline of one request, and registration and keep-alive use it too, so the retry
  table exists once. Against a bare `send` and `recv` on the same socket, alternately, p50 was 464/412, 428/396 and
  448/470 µs: a special path for single calls could gain about a tenth at most with compact threads.
- **No `watch_leader` connections.** They save up to 3 election timeouts when a leader is paused, and cost a connection
  per replica and a thread to read them. A killed leader closes its sockets: one such failover took 20 ms.
- **The timeout of a pipelined call restarts on progress.** A deadline for the whole call would depend on the list's
  length, and one per command would take a timeout per window when the cluster is down.

### Speed

The first run (load average 66) gave 167,000 commands/s pipelined, 838,000/s subscribed and 2,230,000/s from
`flatlog tail`, so pipelining was the worst gap. Three variants ran alternately with builds paused, though the load
average was still 20 and the spread is large. Thousands of 64-byte commands per second, 60,000 per run:

| Variant, each including the one above | Window 256 | Window 1,024 |
|---|---|---|
| First version | 343, 204, 298 | 415, 231, 375 |
| Reply loop without method calls, enum lookups or the NamedTuple constructor | 379, 317, 313 | 419, 377, 461 |
| Writes of 64 requests | 382, 359, 419 | 411, 419, 480 |

With one write per window, the client waited while the cluster worked and the reverse. Smaller writes overlap the two:
a median gain of 20% at the default window, and none at 1,024, where the client was already the limit. The reply loop
gained 6% and 12% in the median, which is within the noise. What remains is 2.0 to 2.4 µs of client CPU per command.
The 200,000-command benchmark is slower and noisier: 227,000 and 250,000/s before, 233,000 to 359,000/s after.

Skipping the NamedTuple constructor in the subscription gave 579,000/s against 451,000 and 520,000/s in adjacent runs.
That is one comparison, because the series reached its time limit, and the very first run was faster than all of them.

Not changed: a short subscription takes 2 to 10 ms, and a short `flatlog tail` 13 to 27 ms, of which `flatlog --help`
alone takes 9 ms.

## The rates of 0.4.0

Ranges of three runs with Python 3.11 and the default options, on the cluster and with the command of the
[C client's measurements](language-clients.md#the-clients-of-040). Every result is checked. Subscriptions and `flatlog tail` include connecting;
`flatlog tail` also starts a process and writes JSON to `/dev/null`.

| | 10 commands of 64 bytes | 200,000 of 64 bytes | 100,000 of 512 bytes |
|---|---|---|---|
| `execute_commands` | 0.2 ms | 565,000 to 915,000/s | 467,000 to 546,000/s |
| `Subscription` | 6 to 8 ms | 1,130,000/s | 811,000 to 911,000/s |
| `flatlog tail` | 12 to 18 ms | 1,410,000 to 2,160,000/s | 1,040,000 to 1,090,000/s |

One command at a time took 111 to 147 µs at p50 and 175 to 216 µs at p99. The interpreter limits the bulk rates, so use
more processes for more.
