# Which threads run the agents

## Problem

A command crosses between threads six times, and a preempted thread on that path stalls it. With five replicas and the
load generator on one host, 29 of 32 vCPUs spin, and the host seemed to steal more time when more of them did.

## Options

The method, the noise and the rounds are those of [transport.md](transport.md). The variants are in commits aaecffa and
fcedb71, and commit 3bc33c8 removes them. Figures are in µs: p50 of all three runs, and the median p99.

- **Flat combining** (`combining`): after it did work, an I/O thread or the log writer's thread runs the sequencer under
  a try-lock, or leaves a request for the holder. The sequencer's own thread takes the lock every 50 µs, or every 2 µs
  if only the peer threads combine.
- **Inline writer** (`inline_writer=1`): a follower's sequencer thread also polls the log writer, as in the pipeline
  probe. Four fewer threads spin.
- **Another split** of the 10 `leader_cpus`. The default is 4 peer and 6 client threads.

| Round 1 | Client p50 | Client p99 | Commit p50 | Commit p99 |
|---|---|---|---|---|
| Dedicated threads | 137, 130, 139 | 295 | 77, 81, 86 | 161 |
| Client and peer threads combine | 156, 178, 146 | 371 | 88, 95, 84 | 164 |
| Inline writer | 132, 129, 108 | 268 | 82, 82, 73 | 156 |
| 2 peer and 8 client threads | 128, 124, 120 | 264 | 82, 78, 81 | 157 |

| Round 2, with `peer_poll=2` | Client p50 | Client p99 | Commit p50 | Commit p99 |
|---|---|---|---|---|
| Dedicated threads | 138, 125, 118 | 266 | 84, 79, 73 | 150 |
| Only peer threads combine | 157, 139, 121 | 281 | 93, 85, 77 | 157 |
| Inline writer, 2 peer and 5 client threads: 22 spin | 120, 140, 123 | 285 | 77, 82, 77 | 148 |

## Choice

Dedicated threads. [connection-balancing.md](connection-balancing.md) has the later choice of the split.

- Combining was slower in all six runs. The likely cause, not profiled: the sequencer's state moves between caches, and
  a thread that runs the sequencer does not serve its sockets. It did not shorten the tail either: the median commit
  p99.99 of all threads combining was 364 µs, against 189 to 598 for that round's cases with dedicated threads.
- The inline writer and the other split are within the noise. The inline writer also lets a write submission that
  blocks delay a follower's heartbeat responses, so it would need a clear gain.
- With 22 spinning threads the steal time was 10 to 30 ms per run, against 30 to 1,710 with 29. Three runs of 4 s do not
  separate that from the host's drift, and the tail did not follow: the client p99.99 was 647 to 3,490 µs, against 414
  to 27,656. The medians did not suffer, so a host with fewer CPUs loses little.
