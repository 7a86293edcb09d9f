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
