# Where an overload waits

## Problem

`overload.toml` had a `busy` p99 of 0.4 to 2 s against a target of 10 ms. The stage trace put it before the read: 1.8 s
from send to read at p99.99, and 50 ms from read to append. Every connection was paused at `max_in_flight_kib`. In a general
overload that limit is reached by the busy connections long before any queue of the replica is full, so nothing was
refused, and the backlog sat in the sockets. It was refused only when a queue filled at last.

The same pause is right for one flooding client, so the limit could not simply go.

## Options

Rejected unbuilt:

- **End each pause after 2 ms, with another allowance.** On a slow disk one bulk client could then put its whole window
  ahead of the authorizations.
- **Refuse after 2 ms of pause.** `hot-connection.toml` reaches the limit in any disk stall of 1.4 ms.
- **Start refusing when the oldest request is 100 ms old.** Five disks with 40 ms writes reach that at the peak.

Built, one run each with a 3 s overload phase on `disk`. The host's steal time differed, so the goodput is no comparison.

| Step | Goodput | `busy` p50 / p99, ms | Generator lag p99, ms | Steal, s |
|---|---|---|---|---|
| Before | 1,741,000 | 415 / 2,030 | 319 | 6.5 |
| Pause only a connection with over 1/8 of its agent's requests | 1,854,000 | None; accepted commands waited up to 360 | 175 | 6.3 |
| Start refusing at 15,000 unanswered requests per agent, above equal shares | 1,625,000 | 4.9 / 10.9 | 575 | 2.5 |
| Prefetch the client pool's next blocks; no gain in the profile, not committed | 1,479,000 | 5.5 / 11.4 | 396 | 2.6 |
| The client buffers a deferred request at once | 1,823,000 | 3.4 / 10.9 | 26 | 0.4 |
| Generator batches of 1,280 instead of 2,048; not committed | 1,896,000 | 4.2 / 12.2 | 120 | 1.6 |
| Send a refusal right after the read | 1,988,000 | None: every command was committed | 5 | 0.3 |

I had blamed the last millisecond on the generator's batches, and the smaller batch disproved it. A saturated agent takes
up to 7 ms to visit its connections, and a refusal waited for one such round to be read and for another to be sent.

On a quiet host this disk commits all 2,000,000/s, so the workload no longer overloads it. With
`emulated_write_latency_us=3000 max_write_kib=1024` the last step refused half of the requests, with a `busy` p50 of 2.9 ms,
a p99 of 8.6 ms and a goodput of 967,000/s. The second second after it was normal.

Buffering at once removed the 8% of the generator's samples that were in `copy_payload`: by the flush, the payloads had
left the cache. Huge pages and one array of links for the request pool had lowered the pool's share from 25% to 19%.

Three later runs with that setting and a 5 s overload had a `busy` p99 of 11.7, 10.9 and 10.9 ms, so the 10 ms was not met reliably.

## The rest of the `busy` latency was the generator's

Temporary timestamps split a refusal at the client's write and the server's read. A late generator thread built 2,048 requests,
wrote to all its sockets, and only then read replies. At the median, that was 5.2 of 5.5 ms. Same setting plus `ring_size_mib=256`,
3 or 4 s of overload, one run per row; the goodput was 943,000 to 962,000/s in all. Times are in ms.

| Variant | `busy` p50 / p99 | p99 of submit to write | Write to read | Read to finish | Generator lag p99 | Steal, s |
|---|---|---|---|---|---|---|
| Before | 5.2 / 11.5 | | | | 440 | 3.1 |
| | 5.5 / 9.9 | 4.4 | 4.2 | 5.9 | 663 | 5.1 |
| | 5.5 / 9.1 | 4.5 | 1.9 | 6.0 | 667 | 6.5 |
| The generator submits session by session, and polls after 16 writes (85d7c8e) | 0.35 / 5.9 | 0.08 | 5.6 | 0.6 | 12 | 0.2 |
| | 0.38 / 3.5 | 0.12 | 3.2 | 1.3 | 58 | 1.1 |
| Also: an overloaded agent with a read backlog makes 1 separate send per poll, not 8 (3e6ef8f) | 0.28 / 3.2 | 0.08 | 3.0 | 0.7 | 15 | 0.5 |
| | 0.35 / 2.2 | 0.15 | 1.8 | 1.4 | 259 | 2.3 |

The last four runs alternated, and also have the change of the next section. So most of the gain is a correction of the benchmark,
and the server's change is worth 1.4 to 2.7 ms at p99. `busy_us` starts at the submission, as the target does. At 2,000,000/s the
generator's lag before that has a median of 6 to 10 ms.

The generator's change at the peak, in four alternating pairs of 3 s on `emulated`, client p99 / p99.99 in µs:

| Old | 541 / 3,015 | 350 / 2,441 | 807 / 4,882 | 291 / 1,458 |
|---|---|---|---|---|
| New | 422 / 2,343 | 397 / 3,211 | 782 / 4,522 | 297 / 2,146 |

In one pair with bursts of 300, and with 600,000 and 900,000/s, the client p99 differed by under 10%. The median `generator_lag`
rose (47 to 230 µs with bursts), because a request now waits before its submission instead of after it.

## An overload that did not end

With 800,000/s before and after the overload, which that setting sustains, the second and third seconds afterwards still had 19,236
and 19,290 refusals (2.4%). Near the capacity a busy connection always exceeds an equal share, and each such refusal prolonged the
overload. The shares now apply only while the agent has a backlog (16082fd). Those two seconds then had no refusal, and the overload
itself was unchanged: 952,000 and 956,000/s, with a `busy` p99 of 1.3 and 1.2 ms. One run each.

## Recovery on the shared disk

Two of three runs on `disk` still had a p99 above 50 ms four seconds after the overload. Two more runs sampled `/proc/diskstats`.
Nothing was read. In one, the device took 2,400 MiB/s for three seconds and then 450 to 530 MiB/s, at 11 to 48 ms per write, for four
seconds. The peak alone writes about 510. In both, the same drop occurred during `format`, after about 10 GiB and before any
load, so it is the host's. The disk probe at 1,200,000 commands/s for 5 s did not provoke it in two tries; it rewrites small files.
With 8 s of steal time, these two runs had a goodput of about 610,000 and 1,300,000/s.

## One flooding client

The limit was shared among the connections with a request in flight. At the peak those are about five per agent, so a
flood got 150 KiB instead of 64. It is now shared among those that sent in the last 10 to 20 ms. The client p99 during a
flood on `emulated` was 1.56 times the rest before (334 against 214 µs) and 1.15 after (276 against 241), one run each.
The second run also had [connection balancing](connection-balancing.md). `max_in_flight_kib=16` alone gave 1.47.

## Cost

A stall of the whole cluster now causes refusals after about 120,000 requests, which is 0.4 s of the peak with eight
agents. The default ring already refused at about 90,000. With more than eight equal bulk clients on one agent, none is
paused, and they get `busy`.
