# Instruments for a tail of 250 µs

## Problem

The benchmark could not tell the product's tail from its own. In the slowest 0.01% of a run at the peak, 1,485 of
1,880 µs were spent before the request was sent: each generator thread owned an eighth of the sessions, so one
stalled CPU delayed 250 gateways that in production are separate machines. In the other direction, `commit_us` began
at the leader's read, and so hid the time that requests waited in the socket behind a stalled I/O thread.

## Kernel timestamps

Client connections set `SO_TIMESTAMPNS`, and every read is a `recvmsg`. The timestamp is on the wall clock. Reading
both clocks to convert it is wrong whenever the thread stalls between the two reads, which is exactly the case that is
being measured. The two coarse clocks differ by the exact offset within one tick, so the conversion reads those. A
change of the offset is a jump of the wall clock, and no arrival is then dated before the jump was noticed.

A TCP read has one timestamp, that of its last segment. On a pipelined connection `commit_us` is therefore too low for
the earlier requests of a read, and `wire_us` too high. The cost of the timestamps was not measured by itself.

## The thread_stall fault

The benchmark reads the target's threads from `/proc`, and queues a signal whose value is the duration. A field in
`FaultSettings` would have reached remote replicas too, but that struct has no spare bytes, and a released node would
misread a repurposed one as a disk error. `SIGURG` is ignored by default, so it cannot end a node that is restarting
or has no `fault_injection`. A signal waits for the end of a system call, so the fault never stalls a thread that holds
a kernel lock, as a hypervisor can.

## Interchangeable generator threads

An event loop is single-threaded, so the unit that moves between threads is a small loop, a gateway group. Two
designs were rejected without being built:

- **One cursor over a global schedule, and an inbox per loop.** At millions of requests per second a claimed range
  spreads over all sessions, so writes stay small. A schedule per group batches by itself, and needs no inbox: the
  requests of a held group wait in its schedule.
- **Shared epoll sets over the loops.** `epoll_wait` holds the set's mutex while it reports events, so a thread that
  stalls there blocks every thread that visits the set. A try-lock around the set avoids that, but is then held during
  all idle polls, which makes it an owner again.

Instead each group publishes one deadline, which is also its lock. A group with an unfinished request is due at once,
so idle threads poll the 20 or so groups that await a reply, and that also runs their timers. Poisson schedules of the
groups add up to a Poisson process. Staggered periodic ones do not add up to a uniform one, so uniform and burst
arrivals now come from one shuffled cycle that is divided among the groups.

`emulated` over TCP, one run of each, on a shared 32-vCPU host. The first column has eight threads and the preemption
guard, and the second nine threads. Both are the same server. Times are in µs.

| Case | Figure | Owners | 250 groups |
|---|---|---|---|
| Peak, 15 s | Lag p50 / p99 / p99.99 | 0 / 56 / 1,319 | 4 / 38 / 80 |
| | Client p50 / p99 / p99.9 / p99.99 | 85 / 176 / 606 / 1,638 | 82 / 148 / 184 / 381 |
| Peak, 6 s; one generator thread stopped for 2 ms every 100 ms | Lag p99.9 / p99.99 | 1,761 / 2,277 | 63 / 112 |
| | Client p99.9 / p99.99 | 1,958 / 2,490 | 195 / 1,958 |
| Bursts of 500 at 400,000/s, 3 s | Lag p50 / p99 | 205 / 598 | 213 / 598 |
| | Wire p50 / p99 | 340 / 971 | 383 / 1,237 |
| | Client p50 / p99 | 393 / 979 | 545 / 1,565 |
| 4,500,000/s on 64 sessions, 4 s | Lag p50 / p99 | Not run | 90 / 315 |

In the last row all requests were offered, and the server committed 4,289,000/s. In the stalled run the commit p99.99
was 582, so the client's p99.99 there is partly the server's.

Letting an idle thread look at all other threads instead of one, and take over after 0.5 µs instead of 2, changed the
lag from 4 / 35 to 3 / 29 at p50 / p99, in one run of 6 s each.

## What remains

- The median lag rose by 3 to 4 µs, because a due request can wait behind a poll or for a takeover.
- A burst is bound by the generator: 500 TCP sends take nine threads over 400 µs. The groups send the whole burst
  before they read a reply, which raises `client_us` more than `wire_us`.
- Without the guard, a thread that is preempted while it holds a group keeps it. One run with TLS had a lag of 34 ms,
  which at 1,200 requests/s is about 40 of its 1.5 million requests. Its client p99.99 was 483.
- `session_open_ms` was about 700 in plaintext and 10,420 with TLS. The 8,000 standby handshakes start within the
  first half second, and share three CPUs with the 2,000 to the leader.
