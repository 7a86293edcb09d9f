# Admission by measured delay

[Its detector, drains and targets were revised](overload-detection.md), and [0.5.0 added limits in the sessions](standing-queues.md). [The design up to 0.3.0](#where-an-overload-waits) follows it. All runs had five replicas, 2,000
connections and the peak's mix on a 32-vCPU machine, on `emulated` unless noted, and verified. Times are in ms.

## Problem with 0.3.0

Admission looked at free space. On 1 Gbit/s links an accepted command waited 1.3 s for its commit, because that is how long 1/8 of the ring
takes to send. At 1,000,000/s the workers' sockets overflowed, and p99 was 0.4 to 0.7 s.

## Designs that were rejected unbuilt

- **Refusing by waiting time alone, as CoDel drops.** A refusal costs a worker what a commit does. In the model, open-loop clients that
  ignore the leader then get 8 to 28% of its capacity, and the wait is unbounded.
- **A window or credits per session, as in Breakwater.** One request from each of 2,000 sessions is already 33 ms of a 1 Gbit/s link.
  So the old promise that a session without unfinished requests is never refused had to go; it now holds after 200 ms.
- **An admission probability in each reply, as in DAGOR.** It refuses a quiet gateway as often as a bulk one. An equal interval is max-min fair.

## What was built, and what went wrong

`tests/simulation/overload_model.h` found most faults in seconds. The real runs below are single ones, with up to 13 s of steal.

| Fault | Evidence | Change |
|---|---|---|
| A token bucket whose burst was a multiple of the interval gave every session a token when the interval rose | Model, 60,000/s thread: p99 580, goodput 77% | The pacer stores the next send time: 6.6 and 100% |
| The interval expired while replies waited in a longer queue | The same model: p99 1,579 | It lasts while the loop submits: 580 |
| Lowering the interval at once when the rate fell took the controller's own undershoot for spare capacity | Model, 900,000/s: goodput 47% at a gain of 4 | Only after 1.5 lags without a queue, and at a bounded speed |
| The unloaded delay was a minimum that stalls raise, so a stall at the start became permanent | 1 Gbit/s: commits stayed at 5 | Periodic drains measure it |
| Drains to a third of the estimate confirmed a wrong estimate | 1 Gbit/s: `ok` p50 81 | Drains to an eighth, repeated sooner while the estimate moves: 1.4 |
| One socket had most of the queue, and replies had a queue of their own | 1,000,000/s: p99 14 at a mean wait of 1 to 3 | Oldest backlog first: 6.9, in a run with far less steal. Sending as many replies as requests were read: p50 3.0 to 2.5 |
| Frequent stalls renewed the allowance for ever, because full sockets limit the delay | `disk`: detected after 1.3 s | A queue that lasts twice the allowance is an overload |
| A disk's delay rises with the load, so the overload outlasted a return to the peak | `disk`: 178,000 of 300,000/s in the next second | The earlier median delay is normal too: 300,000/s |
| A leader with rare polls applied an eighth of its backlog in each | Simulator: 8,000 of 30,000/s | It applies all. Doing so only in an overload made the state flap |
| After a lull the interval limited nobody, and rose too slowly | 3,000,000/s: p99 129 to 218 | It restarts from half of the mean gap: 26 to 61 |

An independent model tester found that a stall of 300 ms at 2,000/s left a quarter of the requests refused 750 ms later: the first interval came from an
apply rate that the stall had taken to zero. An overload that starts in a stall now starts with a short interval. The same tester showed that a round trip
that rises from 0.1 to 30 ms within 3 s refuses 5% of the requests, and a constant one of 250 ms 9%; both remain.

**The move to TCP** after a `busy` is removed. With the interval, a connection has about one request per read, and TCP costs more for each:
at 1,000,000 and 3,000,000/s offered it committed 427,000 and 355,000/s, against 677,000 and 720,000 with datagrams, at about the same p99. TCP's
2,000,000/s in 0.3.0 came from batches that only a wait of tens of milliseconds makes.

**Retransmission** added to the collapse, but its share was not isolated. At 1,000,000/s, 0.3.0 sent 3 to 6% of the requests more than once, and this version sends under
0.1%, with a timeout of at least 10 ms in an overload.

## Results

Three alternating runs of each version. The surge lasted 4 s at 1,000,000/s and 2 s at 3,000,000/s, with five workers. 0.3.0 has no
`ok_us`, so its column has `client_us`, which the immediate refusals lower.

| Case | 0.3.0: per second; p99 | Now: per second; `ok` p99 | The leader's `busy` p99, before and now |
|---|---|---|---|
| 1 Gbit/s, 300,000/s, first second | 73,000 to 77,000; 2,820 to 2,920 | 60,000 to 62,000; 23 to 30 | 1,050 to 1,070; 3.5 to 4.6 |
| The next 3 s | 75,000 to 76,000; 1,940 to 1,990 | 60,000 to 61,000; 3.2 to 3.5 | 283 to 285; 1.6 to 2.0 |
| 1,000,000/s | 923,000 to 986,000; 434 to 700 | 711,000 to 856,000; 5.6, 6.5 and 22.5 | 180 to 944; 7.4 to 23 |
| The same with the last change, not alternated, 1.5 to 3.6 s of steal | | 723,000 to 743,000; 7.8 to 9.3 | 9.5 to 10 |
| 3,000,000/s | 1,669,000 to 2,237,000; 44 to 255 | 1,373,000 to 1,489,000; 129 to 218 | 14 to 482; 145 to 221 |
| The same with the last change | | 1,008,000 to 1,410,000; 26 to 61 | 49 to 124 |
| The peak, p50 / p99 in µs | 146 / 557, 129 / 241, 112 / 213 | 118 / 231, 108 / 209, 111 / 207 | None |
| The peak on `disk` | 938 / 5,050, 627 / 1,340, 623 / 1,100 | 672 / 1,570, 614 / 1,080, 598 / 1,060 | None |

After the surge, the second 100 ms had no refusal in any run. On the link it had up to 49 of 4,000 requests, and the third had none.

Single runs of slightly earlier code:

| Case | Per second | `ok` p99 |
|---|---|---|
| 2.5 Gbit/s, 300,000/s, each of 3 s | 169,000 | 10.5, 5.9, 4.4 |
| 1 Gbit/s, 3,000,000/s | 61,000 | 4.4 |
| Compact threads, 400,000/s, each of 3 s | 71,000 to 87,000; 0.3.0 had up to 129,000 | 90, 46, 10; 0.3.0 had 216 or more |
| `disk`, 2,000,000/s, while the shared disk was slow | 358,000 to 483,000 | 16 to 29 |
| Clients of 0.3.0, 1 Gbit/s, 300,000/s (`client_us`) | 53,000 to 56,000 | 18 to 21 |
| Clients of 0.3.0, unlimited links, 1,000,000/s (`client_us`) | 517,000 | 17 |

## Dips of capacity

In one of three 12 s runs of the peak on the shared disk, the first version refused 7,622 commands. The slowest request took 19 ms, and 0.3.0 had
served runs with 26 ms without a miss. The disk had written less than it was offered for a moment, without a stall that would explain the delay.
The allowance for that, 16 times the median commit delay, was only about 10 ms on this disk.

A larger allowance would delay the detection of every surge. But a surge and a dip differ in the request rate, which rises only in a surge. So the
detector averages the rate that it served without a queue, and at up to 1.25 times that rate it waits for a delay of 60 ms or a duration of 200 ms.
It first replaced the multiple of the median, but a dip just after a rise of the load needs that too. The cost is that a lasting loss of capacity, or a slow rise of the load, queues for that long once.
In the model, 40 ms at an eighth of the needed throughput now causes no refusal, and all bottleneck tests keep their bounds.

An independent model tester found that saturated workers hide the rise: the sequencer sees at most their capacity. In the model, a tenfold surge from
83% of it was detected after 65 ms instead of 10, and requests waited for up to 517 ms instead of 98. So an input delay above 8 ms is no dip.

Three more alternating runs fell on a noisy host, whose virtual CPUs waited 51 to 226 s per run. The peak on the disk had no refusal in 90 s, with requests of up to
81 ms; 0.3.0 missed 47,954 in its noisiest run. But the emulated peak refused 9,841 commands in one run, with a slowest request of 40 ms, and a surge's normal phases
refused 6,535 and 20,787 in another. 0.3.0 queued such delays instead. The cause was not traced. The guess is that some workers lose their CPUs, which gives an input
delay above 8 ms without a stall of the sequencer, and then a burst above 1.25 times the served rate. The model reproduces that: 40 ms of workers at an eighth
or half of the needed rate caused 1,314 and 1,560 refusals. The detector now accumulates how far the requests are behind the served rate, and treats that deficit like a
time without requests. Saturated workers have no deficit, so a surge is still detected at once. The model then refuses nothing; a host as noisy as that one has not
been measured since.

## What is missed

- **5 ms holds only for a saturated link in the steady state.** At 1,000,000/s the generator's own lag is 1 to 2 ms of the p99. At 3,000,000/s the generator is
  saturated, with a lag of 8 to 16 ms. Its bursts move sessions between the carriers and overflow the sockets.
- **The start of an overload** cannot be told from a burst for some milliseconds, and what was accepted by then must be committed. On a disk whose writes
  lengthen gradually, each write looks like a stall, and detection takes up to 200 ms of delay.
- **Goodput is 72 to 93% of what a long queue gives,** and less at 3,000,000/s and on `disk`. Fewer packets per request are the way to raise it.
- **A compact leader** hears from each of 2,000 gateways every 25 to 33 ms, so its controller needs one to two seconds to settle.
- **A disk that cannot keep up for a while is an overload,** also at the peak. In two earlier runs on a host with steal, the first second at the peak had
  refusals. The allowance of 16 times the median delay came after them; the three final runs had a quiet disk, so they do not show its effect.

## Why the leader sends 1,700 bytes for a command

Interface counters of 0.3.0 over 2 s, on unlimited TLS links with an MTU of 1,500. A segmentation offload counts as one packet.

| Per request | 300,000/s | 50,000/s |
|---|---|---|
| The leader sends | 1,759 bytes in 2.2 packets | 2,153 in 4.3 |
| Each follower receives | 390 to 406 in 0.25 to 0.35 | 494 to 499 in 0.82 to 0.86 |
| The rest, which is the reply | 167 | 169 |

Nothing is sent twice. An entry is the command's 285 bytes and a 64-byte header, 342 per request with 2% queries, and it goes to four followers: 1,368 bytes, or 78%.
The headers of append requests and packets add 56 bytes for each follower at the peak, and 154 at 50,000/s, where most entries have a packet of their own.
So GSO and GRO save at most 13% of the bytes. Halving the entry header saves 7%, and a relay through followers, with two direct copies, 45%.

## Where the cycles go at 1,200,000/s offered

`perf` on all CPUs for 2 s, while 690,000/s were committed. Spinning threads always look busy, so the symbols show which ones have work.

| Threads | Cores | Largest shares |
|---|---|---|
| Workers | 5, **saturated** | The kernel's UDP path, with no symbol above 5%: `skb_defer_free_flush`, `_copy_from_iter`, `udp_sendmsg`, `__ip_append_data`, `__ip_make_skb`, and loopback delivery. The largest own function is `find_channel`, 3%. That is 7.2 µs per request. |
| Generator | 9 | The same path: `_copy_to_iter` 5%, `__udp_enqueue_schedule_skb` 4%; `queue_request` 3% |
| Peer agents | 3 | The entry to `recvmmsg`, over 40%, which suggests empty polls |
| `hot-sequencer` of five replicas | 5 | The clock 15%, system calls of the followers' polls; `apply_entry` 6% |
| `disk-log`, with the followers' sequencers | 5 | `prefetch_entries` 15%, `apply_command` 11%, idle polling 14% |
| Snapshotters | 1.5 | `memmove` 66%, `expire_hold` 26% |

The limit is two packets per request on the workers. For such rates the benchmark gives the leader 8 CPUs, of which the peer agents take three.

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

This section predates the [final runs](#final-runs), in which the slow recovery did not occur.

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

## Final runs

Commit 5238ffb, three runs of each workload and profile at full length, with 0.3 to 5.1 s of steal time (19 s in the third overload
on `emulated`). All 18 verified. None had an election, a miss other than an overload's `busy`, an allocation or page fault on a hot
or generator thread, or a blocking switch on a hot thread. The flood workload's one phase was divided into five equal ones, so
that the three without a fault serve as controls.

### All runs

Three runs each. A pair is the other clients' p99 / p99.99 in µs, with the rest of the run in brackets; for reconnections that is
the mean of the phases before and after. Bold values exceed 1.5 times the rest.

| Event | Target | `disk` | `emulated` |
|---|---|---|---|
| A client floods | Unaffected | 3,326 / 7,963 (4,555 / 8,159); 2,589 / 6,095 (4,981 / 13,369); **7,537** / 16,450 (4,620 / 11,928) | 322 / **3,015** (281 / 1,942); 303 / 2,687 (232 / 5,440); 782 / 3,473 (832 / 7,012) |
| A client stops reading, in the same runs | Unaffected | 5,243 / 9,241; 1,548 / 6,095; 3,523 / 7,209 | 309 / 2,458; 211 / 477; 856 / 2,654 |
| 2,000 reconnects/s | Unaffected | 1,548 / 4,588 (5,424 / 13,255); 5,046 / 9,962 (4,784 / 9,847); 2,916 / 5,636 (3,851 / 9,519) | 313 / 1,499 (368 / 2,749); 326 / 2,326 (268 / 2,016); 453 / 3,981 (860 / 2,867) |
| Overload: `busy` p99, and maximum | 10 ms | 1.8 to 3.3 ms; 12 ms | 1.5 to 5.1 ms; 15 ms |
| Overload: goodput | 600,000/s | 1,201,000 to 1,582,000 | 941,000 to 976,000 |
| Overload: normal again | 1 s | 0.1 to 0.4 s | 0.1 s |

The two misses, at 1.63 and 1.55, are within the host's noise. Fault-free phases of one run differ by up to 4.7 times at p99 on
`disk` and 22 times at p99.99 on `emulated`, and the floor probes vary as much. That noise can also hide a small effect. A flood
does raise the median, by 29 to 57% on `emulated`. At 2,000,000/s the generator submits a request 7 to 15 ms late at the median,
which the `busy` latency does not include.

### Controls and floors

Consecutive intervals of 3 s, p99 / p99.99 in µs. Each probe ran just before the flood run of its row. "Normal again" above is the first
100 ms whose p99 is at most 1.5 times that of the worst 100 ms before the overload.

| Run | Fault-free phases of the flood run | Floor probe |
|---|---|---|
| `disk` 1 | 4,358 / 6,488; 4,686 / 8,454; 4,620 / 7,766 | Disk quorum: 799 / 1,917; 1,135 / 4,486; 808 / 2,625 |
| `disk` 2 | 3,621 / 11,534; 1,778 / 4,325; 8,389 / 13,435 | 1,978 / 6,856; 1,049 / 11,541; 901 / 4,614 |
| `disk` 3 | 3,834 / 6,750; 5,407 / 8,782; 5,046 / 12,255 | 1,208 / 2,961; 966 / 2,767; 3,703 / 18,110 |
| `emulated` 1 | 283 / 2,376; 264 / 1,900; 299 / 1,892 | TCP echo, with 2,000 reconnections/s in the second interval: 154 / 3,337; 171 / 1,355; 199 / 1,519 |
| `emulated` 2 | 221 / 424; 234 / 1,376; 242 / 9,306 | 120 / 1,207; 120 / 824; 107 / 1,028 |
| `emulated` 3 | 336 / 1,778; 807 / 2,867; 1,368 / 10,748 | 129 / 6,208; 255 / 2,157; 146 / 954 |

In the miss on `disk`, the commit p99 was 5,931 of the 7,537. The flood's own writes go to the shared device, so they may contribute.

An unfinished series on slightly older code, which had all the changes above, was worse:

- Reconnections on `emulated` missed at p99.99 twice: 4,751 between 2,490 and 3,375, and 7,012 between 733 and 3,277. `disk` met the target.
- A flood on `emulated` missed at p99, with 2,228 against 995. The generator's lag p99 was 1,450 there, and 1,966 in a later phase
  without a fault. `disk` met the target, and so did `stop_reading` in both.
- The overloads met their targets, with a `busy` p99 of 1.8 and 2.1 ms. In the one on `disk`, single seconds had a p99 of 46 ms before
  the overload and 37 ms after it.

### Does a flood stall its client agent?

In the second run on `emulated`, five of the flood phase's stalls over 1 ms were in a client agent's stages, against one in the other 12 s.

- **Wrong guess: the wakeup.** The flooding thread sleeps in epoll on this host, so an agent's send wakes it, as in
  [connection-setup.md](connection-setup.md#waking-the-network-thread-stalled-the-caller). One run alternated twelve floods between
  epoll and a 100 µs timer, and timed each send. With epoll, 1 of 275,000 sends to that client took over 1 ms; with the timer, 2 of
  262,000. Sends to other clients did so 8 times in 6.6 million during floods, and 4 times in 2.7 million outside.
- **Not TCP's queue collapsing:** `TCPRcvCollapsed` stayed 0.
- **Clock samples every 400 µs** on the leader's CPUs had 2.3 gaps over 1 ms per second during floods, and 1.9 outside. No timer
  interrupt arrives in such a gap, which points to the hypervisor. Of that run's 20 longest stalls, 16 were in the generator. In the
  other four, no function dominated a client agent's samples; two coincide with a gap.

No cause in the server was found, and nothing was changed. An effect at p99.99 below this host's noise is not ruled out.

## Overload with datagrams

The setting is that of the final runs: `overload.toml`'s 2,000,000/s against a log that takes about 990,000/s, with 200,000 accounts.
One run per row, with 2 s of overload in the first two and 5 s in the third.

| Variant | Goodput | Server's `busy` replies | `busy` p50 / p99, ms | Client p99 in the second second afterwards, ms |
|---|---|---|---|---|
| Before | 830,000 | 29,702, and 1,388,000 from the library | 21 / 38 | 15,502 |
| Recover from bursts of losses | 995,000 | 1,942,000 | 4.5 / 868 | 6.0 |
| Also: a refused session uses its connection for 500 ms | 991,000 | 5,006,000 | 3.6 / 9.8 | 5.8 |

The client p99 before the overload was 6.0 to 6.1 ms.

**Sessions hung for 10 s.** The kernel dropped 12,000 datagrams at full socket buffers, and 175,000 requests then timed out, nearly all of
them unsent. Two faults explain it, and a scenario reproduces each; they were not measured separately.

- The leader holds the requests behind a lost one. Their replies arrive on the first socket, so they were sampled, and each sample
  contained the timeout itself. The timeout at least doubled with each loss. Karn's rule would discard all samples across a
  timeout, but then a client never learns of a slower disk. So the oldest attempt, which waits for no other, still counts.
- Each timeout sent one packet, so a lost window took up to 24 timeouts.

**Datagrams do not batch.** A late reader of a connection gets more requests from each system call, while a late reader of a socket gets a
full buffer and losses. With only the first change, the sessions took over a second to reach their connections through halved windows.
Now the first `busy` for a full queue or ring moves a session, once its datagrams are answered.

Not kept:

- **Moving a session after 100 ms of admission delays above 1 ms**, as in CoDel. Here the first `busy` comes sooner, after about 60 ms. On one
  saturated compact thread, with 2,000 sessions on a busy host, the `busy` p99 was still 1.3 s with it. That case remains slow: the thread
  reads too little to fill any queue, so the backlog stays in the sockets.
- **Refusing by waiting time in the sequencer**, unbuilt. A refusal costs the same system calls as a commit.

**The 2 ms are missed.** In the steady state the p99 is 9 to 10 ms, with no retransmission. All sessions are then on connections. The likely cause is that of
the sections above: each of eight saturated agents visits 250 connections in turn, with two system calls for each, and the saturated
generator reads replies as seldom. The stages of a refusal were not timed again. The earlier 1.5 to 5.1 ms came with a generator lag of 7 to 15 ms at
the median, which made larger batches and is not part of `busy_us`. That lag is now 1.2 ms.

## A flood among datagram clients

`fault-client-flood.toml` had `log_full` refusals and leadership transfers, and a p99.9 of 6 times that outside the fault.

Flow control divides 12 shares among the active *connections*. The other clients now use datagrams, so the flood looked like the only client and
got 768 KiB in flight instead of 64. Each log grew by 1,150 MB/s instead of 380. The five snapshotters got 10 to 32% of a CPU each, on CPUs that they share
with the flooding thread and the verifier. The refusals came just after the flood, which fits a growing lag of the snapshotters; the lag itself was not measured.

Three changes, measured only together:

- Datagram requests count as active clients.
- Among 12 or more clients, a dominant connection has a token bucket of 8 KiB per 100 µs. An in-flight limit alone allows limit / round trip, so one that is small
  enough for a fast disk would starve a busy gateway on a slow one.
- While a snapshot is late and another client is active, that rate is a twentieth. Only a unit test is known to reach this case.

| Variant, on `emulated` | p99.9 in the flood, and outside, µs | Misses | Elections |
|---|---|---|---|
| Before, development machine | 1,180 and 202 | 898 | 1 |
| 8 KiB per 50 µs, the same machine, 4.4 s stolen | 1,688 and 586 | 0 | 0 |
| 8 KiB per 100 µs (d4b10d2), quiet machine | 278 and 253; 252 and 229; 231 and 218 | 0 | 0 |

The flood still raises the median by 12 to 15%. The `stop_reading` fault of those three runs had ratios of 1.05, 2.32 and 0.95; the outlier was not traced.

Limits: a bulk connection gets 82 MB/s while others are active. A client with many connections gets that rate for each, and no limit if more than eight share an
agent equally. Only the leader's own free space lowers the rate. A paced connection stays in the poller, because removing it costs two system calls per quantum, so a
compact thread does not sleep during a flood.

## Refusing in the client library

A refusal by a saturated agent waits for one round over its connections. So after one refusal, a session keeps only as many unfinished requests as it then
has, and `submit_command` refuses the rest. Nothing was sent, so the refusal is true. Each reply admits one more request, which keeps the leader's queue full.
A retry-after time was not built: it would stop a session although the leader has room for its share. After a stall, the limit is the whole backlog, and so
refuses nothing once that has drained.

`busy_us` has only the server's refusals, and `all_busy_us` has every refusal. One run per row on the development machine, with 3 to 5 s of overload. Times are p99 in ms.

| Variant | Goodput | Server's refusals per second, after the first | Their time in the first second | Later | All refusals |
|---|---|---|---|---|---|
| The session's limit | 993,000 | 40,000 | 63 | 4.3 to 5.1 | Not recorded |
| Also: a send follows a read only for a refusal, and the library refuses while a session waits to leave datagrams (together; kept) | 993,000 | 15,000 | 91 | 2.0 to 2.5 | 0.77 |
| Also: the limit rises by 1, 2, 4 and so on before it ends; not committed | 994,000 | 10,000 | 62 | 3.4 | 1.6 |

Three runs of c6f64b8 on the quiet machine, where `busy` p99 had been 12.1 to 14.4 ms:

| Goodput | All refusals | The server's share | Its p99 | After the first second | Client p99 before, and 1 s afterwards |
|---|---|---|---|---|---|
| 970,633 | 2.44 | 3.5% | 58 | 3.5 to 4.3 | 6.1 and 5.8 |
| 967,177 | 2.38 | 3.2% | 45 | 3.0 to 4.2 | 5.8 and 6.1 |
| 970,628 | 2.49 | 3.3% | 100 | 3.3 to 4.7 | 6.1 and 5.8 |

**The 2 ms are still missed.** The slowest refusals are all in the first second. They are probably requests that waited in the library for the congestion window, and then
for the session's datagrams to be answered; that was not timed. Refusing those in the library is the next option.
