# Connection setup and closing

Problem: 19,000 connections, 10,000 dials at once, and a refused dial within about 100 us, because
leader-failure detection depends on it.

Design: background threads take one epoll event at a time, so a dial waits for at most one handshake
step. Each keeps at most 16 attempts active for each destination. That limit was reasoned (backlog of
4,096, and a 1 s SYN retransmission on overflow), not compared with an unlimited version.

Figures are single runs of a two-process loopback probe on a busy machine (load average about 18 on
32 CPUs), so they show large effects only.

| Change | Before | After |
|---|---|---|
| IP_LOCAL_PORT_RANGE on dialing sockets | 15,300 of 19,000 dials within the 5 s timeout; perf showed `__inet_hash_connect` | All 19,000 in 1.8 s |
| SO_LINGER 0 on accepted sockets until a graceful close | Refused dial after killing a node with 19,000 connections: p50 10.5 ms | p50 126 us (p99 4.3 ms) |

- Wrong guess: that the 10 ms refusals were the port search too. They stayed after the first change.
  The killed node's sockets were in TIME_WAIT, and a SYN that meets one is retransmitted before it is refused.
- Failed: clearing SO_REUSEADDR after bind, to keep a second node off a port that is not yet
  listening. The bind bucket remembers the flag. Binding without it first, and with it only on failure, works.
- Failed: lingering until the remote side closes. A remote side that only writes then saw no error
  until the deadline. The socket now closes as soon as its output is acknowledged.

## 2,000 reconnections per second

The phase with reconnections had 2 to 10 times the p99.99 of the others. Its slowest requests were isolated, and spent
nearly all their time between sending and being read: they belonged to the reconnecting sessions, which wait for a dial
on the background CPUs. The target concerns other clients, so the report now has `not_reconnecting`. Nothing in accept,
handshake or close was changed. Client p99 / p99.99 in µs on `emulated`, with phases of 3 s:

| Steal time | Before | During, all sessions | During, other sessions | After |
|---|---|---|---|---|
| 1.6 s | 232 / 4,325 | 236 / 7,111 | 232 / 3,129 | 383 / 3,293 |
| 2.6 s | 473 / 2,966 | 881 / 4,358 | 848 / 4,129 | 399 / 4,424 |

The first run meets the target, and the second misses it at p99. Three more had over 28 s of steal time and a p99 above
13 ms in every phase. In those, the other sessions' p99.99 was also within the range of the other phases, or below it.
A quiet host was not available, so a small effect on other clients is not ruled out.

## Waking the network thread stalled the caller

To separate the remaining effect from the host's drift, one run alternates twelve phases of 1 s without and with
reconnections. A `perf` trace of such a run showed no extra preemption of the spinning threads: 91 and 92 sampling gaps over 1 ms.
Timing each system call found the cause. Every dial and close wrote to an eventfd to wake the network thread on another virtual CPU:

| Call in a generator thread | Count | Mean, µs | Over 200 µs | Over 1 ms |
|---|---|---|---|---|
| eventfd write | 21,302 | 17.4 | 291 | 45 |
| `epoll_ctl`, add | 22,195 | 7.2 | 10 | 1 |
| `epoll_ctl`, delete | 22,147 | 6.0 | 2 | 0 |

Each of those stalls delays all connections of the calling thread. A client agent closes connections through the same code.
With `RequestSignal` (197f238), the network thread polls every 250 µs while requests are frequent, and nobody wakes it. A single dial
still wakes it at once, which leader-failure detection needs. Frequent dials wait up to 250 µs longer.

Other sessions' p99 / p99.99 in µs, as the median of six phases; one run per row:

| Variant | Profile | Without reconnections | With | Generator lag p99 | Steal, s |
|---|---|---|---|---|---|
| Wakeups, under `perf` | `emulated` | 719 / 3,949 | 1,159 / 4,710 | 162, 268 | 6.9 |
| Wakeups | `emulated` | 590 / 3,170 | 1,331 / 4,604 | 215, 809 | 5.5 |
| Polling | `emulated` | 393 / 2,392 | 408 / 2,818 | 118, 126 | 4.9 |
| Wakeups | `disk` | 7,356 / 11,928 | 5,931 / 12,681 | 233, 521 | 6.3 |
| Polling | `disk` | 1,229 / 3,572 | 1,679 / 3,490 | 136, 132 | 0.6 |

The second and third rows differ only in this change, and in one to overloads. [overload.md](overload.md) has the final runs.

The reconnecting sessions themselves still wait: with them, the phase's p99.99 was 3 to 27 ms on `emulated` and 40 to 133 ms on `disk`.
Their dials run on three background CPUs that five replicas and the benchmark share. In the one traced stall, of 33 ms, no network thread
was scheduled for the first 20 ms. The cause of that was not found.

## 2,000 TLS sessions at once

Problem: with five replicas, `session_open_ms` was 9,332 against a target of 1,000. A profile showed the three background CPUs
saturated by 11,250 handshakes, at 2.4 ms each for both ends together. The leader got only a fifth of them in every second: the
benchmark's 250 event loops each pace their standby dials, but not against each other.

CPU time of one handshake in µs with OpenSSL 3.0.19, over a BIO pair in one thread. Each row is one run of 300 on a busy host,
so differences under about 15% mean nothing.

| Option | Client | Node | Decision |
|---|---|---|---|
| P-256 certificates, X25519 | 551 | 530 | |
| Ed25519 certificates | 492 | 478 | Small gain, and none for existing certificates |
| P-256 key exchange | 508 | 493 | Within the noise |
| No chain verification, the bound of a cache of verified certificates | 423 | 406 | The certificate is still decoded |
| A library context whose provider has only the needed key decoders | 386 | 368 | It would bypass the providers of `openssl.cnf` |
| The same without chain verification | 340 | 327 | |
| Resumption with a self-contained ticket | 142 | 292 | The node decodes the certificate in the ticket |
| Resumption from the node's cache | 134 | 135 | **Chosen** |

The cache also suits revocation, since it belongs to the `SSL_CTX` that a changed `ca.pem` replaces. A resumed session gets no
further ticket, so a verification counts for one hour at most. The client must know whether to wait for a ticket before it takes
the secrets from OpenSSL, and clients that never resume should not fill the cache. ALPN settles both, and a 0.1.2 node ignores it.
The ticket is record 0 under the node's traffic secret, so `TlsHandshake` counts the records and the stream continues from there.

More handshake threads were not tried: three already had all background CPUs.

Standby dials now wait while their loop dials the leader, and while the process has dials to the leader queued behind successful
ones. At first a queue to any replica counted, so the standby dials to a restarted replica deferred each other. When that replica became
the leader 2 s later, the slowest request took 97 to 197 ms instead of 5 to 17; this is the suspected cause. A low
priority in the connector was rejected unbuilt, because a queued standby dial would keep it when its replica becomes the leader.

With both changes, `session_open_ms` was 975 and 1,029 in two runs on `emulated`, the first under `perf`. The two changes were not
timed separately. The leader's share of the handshakes went from a fifth to over nine tenths while the sessions open, and a connection
from 2.4 to about 1.1 ms of CPU time, of which 0.4 ms is in the kernel. Both ends share the three CPUs here. A gateway process's first
connection to a node is still a full handshake, which took about 1 ms of the node's CPU time in the first profile.

## 5,000 reconnections per second among 19,000 sessions

Latency of each session's first request after a reconnection, one run per row, at 300,000 requests/s:

| Variant | Profile, duration | p50 / p99 / maximum, ms | Other sessions' p99, ms |
|---|---|---|---|
| Before, under `perf` | `emulated`, 5 s | 0.08 / 0.43 / 12 | 0.12 |
| Before, under `perf` | `disk`, 12 s | 0.40 / 81 / 163 | 1.3 |
| The network threads have a time slice of 100 µs | `disk`, 12 s | 0.39 / 16 / 45 | 0.9 |
| Also: a client resets an idle connection instead of closing it; reverted | `disk`, 12 s | 0.42 / 177 / 392 | 3.4 |

On `disk`, the interrupt's CPU leaves two background CPUs. They run both ends of every dial (125 µs in total, so 0.6 CPUs), five
snapshotters (0.5) and the benchmark's model. They were 70 to 97% busy, and the slow seconds were among the busiest. A dial needs
about four wakeups there, and each could wait for another thread's whole time slice. The short slice removes that wait, but not the
shortage of CPU time.

- Wrong guess: that sockets in TIME_WAIT use up the source ports. `__inet_hash_connect` had 2.5% of the network threads' samples,
  and the reset did not help. Its run also had a commit stall of 27 ms, so it does not show that the reset is harmful.
- Single runs vary widely here, so the gain of the short slice is likely, not proven.

## Keepalive probes in bursts

On the datagram path, the first request after a reconnection had a p99 of 48 ms and a maximum of 76. A `perf` trace showed
the background CPUs a third idle in that phase. The network threads waited about 10 ms behind snapshotters, and 10 to 17 ms behind
`ksoftirqd`, which was processing TCP segments. Requests no longer use the connections, so keepalive probes are the likely
source: 19,000 connections open within 1.5 s, and the kernel rounds their 10 s timers to about 250 ms. The trace had no call stacks to confirm that.

First request after a reconnection, on `emulated` and a development machine, with only the storm's phase, for 5 s. Each row is one run.

| Option | p99 | p99.9 | Maximum, ms | Decision |
|---|---|---|---|---|
| Unchanged | 29 | 56 | 64 | |
| Network threads at nice -20 | 2.0 | 34 | 42 | Needs a privilege, and lets handshakes starve the snapshotter |
| Snapshotter at `SCHED_IDLE` | 0.8 | 3.5 | 51 | Any busy process could starve it until the log is full |
| `sched_yield` before each snapshot chunk | 21 | 33 | 39 | No clear gain |
| Network threads with the default time slice | 5.6 | 23 | 50 | Not repeated |
| `TCP_KEEPIDLE` from 8 to 15 s, by descriptor | 0.8 | 3.8 | 6.3 | **Chosen** |
| The same, on a later commit | 0.3 | 6.4 | 16 | |
| The same again | 5.1 | 38 | 53 | |
| Also: the yield, and a 100 µs slice for the snapshotter | 0.8 | 5.0 | 10 | No gain |
| Instead: three network threads with `EPOLLEXCLUSIVE` | 128 | 154 | 175 | Worse |
| Both | 3.4 | 19 | 31 | No gain |

So 10 ms holds at p99, but not for every session, and the runs vary too much to give the size of the gain. Two more runs
may have overlapped a build. On `disk`, p99 was 114 ms. With TLS it was 9.9 s, with 150,995 misses: at 1.1 ms each, 5,000
connections a second need 5.5 CPUs, and both ends share three.

## 2,000 TLS sessions beside the peak

`session_open_ms` is measured before the load, so it cannot show an effect on other sessions. `fault-session-storm.toml` opens and closes 2,000
more from one event loop during the peak. The handshake was not changed. Three runs of 7 s on `emulated` with TLS, on a development machine:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Opening before the load, ms | 847 | 990 | 928 |
| Opening under the load, ms | 1,417 | 1,513 | 1,319 |
| Other sessions' p99 during the storm and outside it, µs | 133, 134 | 139, 135 | 126, 126 |
| Ratio of their p99.9 | 1.01 | 1.23 | 1.12 |

Under load, both ends of each handshake share three CPUs with five snapshotters and the verifier.
