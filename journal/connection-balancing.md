# Balancing connections among client agents

Commit dfdc36c removed the balancer: any worker reads any datagram, and takes over the connections of a stalled thread.

## Problem

On a quiet host the commit p99.99 was under 250 µs, but clients saw stalls of 2 to 10 ms, nearly all between send and read.
I had put them down to steal time. A 10 s profile of all CPUs at 2 kHz disproved that for this run: none of the 20 worst
requests overlapped a gap in the samples, and no other thread ran on a client agent's CPU during the four worst.

The agents were saturated. Their median busy fractions were 0.42, 0.48, 0.49, 0.51, 0.59 and **0.78**. A request costs an
agent about 12 µs of kernel time, and the same calls are at times much slower on one virtual CPU, with a flat profile,
probably because of other guests on that core. Uneven traffic adds about 8%. A saturated agent gains nothing from batching
until a round over its connections takes 4 ms, so its queue grows that far.

## Options

`peak.toml` on `emulated`, alternating. Figures are in µs. "Window" is the median of the 100 ms windows.

| Variant | Window p50 | Window p99 | Window p99.9 | Whole run's p99.99 |
|---|---|---|---|---|
| Round robin at accept, 4 s | 116, 116 | 236, 250 | 317, 352 | 15,204, 1,540 |
| Balanced by busy fraction | 108, 110 | 221, 228 | 307, 309 | 6,324, 496 |

With balancing, the six busy fractions were typically within 0.08 of each other, at about 0.6. That still leaves too little
headroom: in a 20 s profile, an agent was 83 to 100% busy around each of the 20 worst requests. So the split of the ten
`leader_cpus` was measured again, 8 s each. The first run of each case had 1.4 to 3.4 s of steal time.

| Peer + client agents | Window p50 | Window p99 | Window p99.9 | Whole run's p99.99 | Commit p50 |
|---|---|---|---|---|---|
| 4 + 6 | 126, 108, 114 | 304, 203, 239 | 715, 258, 315 | 9,044, 1,106, 688 | 72, 69, 68 |
| 3 + 7 | 124, 109, 111 | 319, 219, 219 | 807, 278, 299 | 4,719, 1,065, 3,736 | 73, 69, 69 |
| 2 + 8 | 128, 107, 114 | 294, 201, 231 | 573, 251, 327 | 3,555, 565, 1,360 | 79, 72, 71 |

With three replicas there are spare CPUs. Eight agents and 11 generator threads there had a p99 of 245 and 262, against 270
and 293 for the default of the time. So freeing the followers' four log writer CPUs would gain about 10% at p99. It was not
built, because a blocked write submission would then stop a follower's heartbeat responses.

Timers are a minor cause. The delayed acknowledgement timers of an agent's CPU took 11 µs per tick on average, and 176 at most.

## Choice

Balancing, and 2 + 8 above 1,024 connections. The split costs 3 µs of commit p50. Its gain in the client's tail is within
the noise of these runs, but it lowers the busy fraction to about 0.45, and TLS and 19,000 connections needed it already.
A host with 14 CPUs for its one replica runs 4 + 8.

Only a connection with no request in flight, no partial frame and no unsent reply moves, so its commands keep their order.
A move costs two `epoll_ctl` calls. Several threads on one epoll instance would balance at once, but need a lock for each
connection; that was not built. The simulator reaches a move in 14 of 600 seeds.
