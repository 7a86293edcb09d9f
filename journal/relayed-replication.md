# Relayed replication

## Problem

Four copies of the peak need 3.5 Gbit/s even with [packed entries](peer-batching.md). On 2.5 Gbit/s links, 0.3.0 committed about 200,000/s. A commit needs only two followers.

## Designs

| Design | Outcome |
|---|---|
| The other followers fetch committed entries from a follower | Not built. They would lag by a commit and a background task, and could not replace a failed follower in the majority. |
| Each relay keeps its recipient's progress, as a small leader | Not built. It duplicates rewinds and flow control, and needs its own handover when routes change. |
| **The leader names each range, and the relay keeps no state** | Kept. It costs a frame of 96 bytes per batch. The request has the id of the last entry, and checksums are chained, so a relay that has that entry has exactly the leader's entries, whatever its history. Responses go to the leader, whose rewind is unchanged. |

## Direct against relayed

The peak for 3 s on a quiet 32-vCPU machine, with more than two peer threads; three runs each, in µs. The runs of `auto` on links were direct for nearly all of the load.

| Network | Direct: p50; p99; p99.99 | Relayed |
|---|---|---|
| Loopback | 115, 106, 104; 211, 202, 198; 293, 610, 311 | 124, 129, 113; 221, 229, 209; 289, 311, 440 |
| 10 Gbit/s, TLS | 264, 258, 211; 741, 635, 436; 1,917, 1,311, 848 | 257, 240, 252; 444, 404, 404; 1,090, 1,081, 782 |
| The leader's MiB there | 1,783 to 1,821 | 1,053 to 1,059 |

Relays cost 9 to 23 µs at the median where sending is free. I had expected them to lose on a link with spare capacity too, but there they shorten the tail. They also hide fewer stalls: with
three voters, one follower's pause stops commits for up to 20 ms. So the default is automatic, and `direct` and `relayed` remain as settings.

## The automatic choice

The signal is a queue on the way to every follower, since one that only some have is theirs. Slow followers on one host would look the same, so such a cluster never relays.

| Version | 2.5 Gbit/s: p99; p99.9 | 10 Gbit/s: p99 |
|---|---|---|
| 400 µs of queue for 1 ms; a trial of direct replication after 2 s; runs of 3 s | 1,655, 688 and **32,768**; 5,505, 3,473 and 40,894 | 741, 635, 436 |
| 150 µs for 0.5 ms; a trial after 10 s; runs of 11 s at 2.5 Gbit/s; two peer threads | 1,737, 864, 852; 4,358, 3,637, 2,949 | 643, 868, 496 |

The third run of the first version refused 97,950 commands, and its relays sent little. By inference, a rewind behind the leader's queue took longer than the relay timeout, so both relays were
avoided for 2 s, and the direct copies kept the link saturated. A refusal now counts as a sign of life, the timeout includes the queue, and a relay is first avoided for only 10 ms.

A trial builds a queue of a few milliseconds, and probably causes the p99.9. Estimating the link's capacity instead was not built, because a stall during the estimate would make it too low for good.

## Short periods

With that version, 500 µs at 10 Gbit/s held in one run of three, and on [separate machines](separate-machines.md) the leader used relays at 60,000/s, while it sent 47 MB/s. I first guessed that two relays
on one peer thread were slow. But with two peer threads, **direct replication meets the target**, and the fault was that any short queue turned relays on for 10 s. The benchmark's funding, which does
saturate the link, was probably enough. One run each, on one machine:

| Mode at 10 Gbit/s | p50 / p99 / p99.99 | Stolen, s |
|---|---|---|
| `auto`, which relayed | 270 / 709 / 2,392 | 1.8 |
| `relayed` | 287 / 528 / 1,180 | 1.0 |
| `direct` | 208 / 397 / 860 | 0.3 |

A queue cannot show whether it will last, so a wrong decision is now cheap. Three changes, measured only together:

- A queue counts after 1 ms, and only while its bytes have not fallen by half. What a stall leaves drains, and what a slow link leaves does not.
- The first period is 100 ms, and grows tenfold only if the queue returns within 50 ms. With the former 10 s for that, occasional jitter would still reach the longest period.
- A load that falls to half of the highest rate with relays ends the period. The link has then already carried its direct replication, and a stall cannot falsify a maximum.

| Link | p50 / p99 / p99.99 | Stolen, s |
|---|---|---|
| 10 Gbit/s, three runs | 189 / 406 / 696, 201 / 412 / 1,057, 195 / 385 / 815 | 0.02 or less |
| 10 Gbit/s | 266 / 1,294 / 4,358 | 2.6 |
| 2.5 Gbit/s | 303 / 1,884 / 7,832 | 2.3 |

In the runs at 10 Gbit/s, the followers sent only their acknowledgements and the verifier's stream. A link that is really too slow now has two more trials in its first seconds. Separate machines were not measured again.

## A crash during a rebuild

A crash of the leader 0.8 s into a follower's rebuild, at the peak over loopback, had one election, a commit gap of 7 ms, a slowest request of 12 to 14 ms and no miss in three runs.
That was measured only with this code, so the 13 s of refusals that were once seen on a busy host are not explained.
