# Overload on separate machines

Problem: at twice their sustained rate, five voters on [separate machines](separate-machines.md) answered `ok` after 2 to 12 s at p99, single seconds committed 38% of
that rate, and two of six runs had an election. The queue stood in the network in front of the leader, whose cost per packet one host cannot imitate.

The question: with separate gateways (2,000 sessions, the peak's mix, TLS and durable writes) at twice their highest sustained rate for 60 s,

1. is the p99 of `ok` at most 3 times that at the sustained rate,
2. does each second commit at least 80% of that rate, and
3. is there no election?

The smallest cluster that answers it is that of the earlier runs: five voters with 8 cores, and four gateway machines with 4, since two saturated.

**Answer: no, no and yes.** The median wait fell to about a fifth and the goodput rose by a sixth, but p99 is still 0.6 to 4.7 s, and single seconds commit 63 to 79%.
[After the rework](#after-the-rework) of the overload control, on another cluster, the answer is the same, with 0.9 to 3.4 s and 34 to 88%.

## Method

Each gateway ran `flatlog bench --config` with 500 sessions and a quarter of the rate. The network is tunnelled through one thread per machine, with an MTU of 60,000 bytes and a round trip of
2 to 3 ms. Speeds vary between runs, and processors by up to a factor of 2: the hypervisor took from 0 to 4.6 of the leader's 8 cores in single seconds. The gateways started up to 3 s apart,
and each one's verifier streams the whole log from a follower, which loads the relays. Times are in ms, as the range over the gateways. Commits per second are the leader's count, without the 2% of reads.

The sustained rate has no sharp limit. In one ramp, 120,000, 150,000, 180,000, 210,000 and 240,000/s had 0.3, 0.7, 5, 5 and 30% refusals. The runs take 150,000/s, at which **neither
version is free of refusals.** The bare `replication_probe`, with one command per datagram, answered 69,000/s of that rate, at a p99 of 2 to 3.5 s. On the first cluster it answered 74,000 of 100,000, and 89,000 of 301,000.

## Result

150,000/s for 10 s, then 300,000/s, then 150,000/s for 10 s, in this order on one cluster. The overload lasted 60 s after the changes (d07f5dab), and 30 s before them, which favors the old version.
All six runs verified, and none had an election.

| Version | Sustained: p99; refused | Overload: `ok` per second | p50 | p99 | Over the sustained p99 | Worst second, of 150,000 | Refused in the next 10 s |
|---|---|---|---|---|---|---|---|
| Before | 63 to 154; 0.2% | 151,000 | 266 to 646 | 2,282 to 3,657 | 15 to 43 times | 60% | 2.0% |
| After | 78 to 281; 0.4% | 178,000 | 69 to 76 | 612 to 3,154 | 3.3 to 37 | 71% | 6.9% |
| Before | 91 to 165; none | 170,000 | 275 to 430 | 2,483 to 5,033 | 17 to 38 | 47% | 4.8% |
| After | 120 to 338; 0.8% | 186,000 | 72 to 83 | 738 to 4,731 | 2.2 to 33 | 79% | 3.5% |
| Before | 169 to 482; 1.6% | 162,000 | 298 to 384 | 2,382 to 3,473 | 5 to 21 | 77% | 6.9% |
| After | 79 to 196; 0.1% | 199,000 | 67 to 83 | 877 to 2,668 | 7 to 28 | 63% | 4.9% |

After the overload, refusals fall to about 1% within 5 s, and do not end. The old version had no election here either, so the runs do not show that elections were fixed.

## Where the time goes

After the changes, as p50 / p99. The sustained column is one run of 15 s. The overload's phases cover the three runs, including their 20 s at the sustained rate, and its shares are those of the first.

| | 150,000/s | 300,000/s offered |
|---|---|---|
| **Latency of `ok`** | 31 / 95 to 174 | 67 to 83 / 612 to 4,731 |
| Limit | The probe does not carry this rate | |
| In the gateway, until the submit | 0.03 / 0.3 to 0.9 | 0.03 to 0.07 / 1 to 2,466 |
| To the leader's socket, with the wait in the library; and as long back | 9 / 40 to 77 | **14 to 18 / 275 to 1,996** |
| Until the append | 0.1 / 1.1 | 0.1 / 0.9 to 2 |
| Until the commit | 12 / 26 | 17 to 23 / 89 to 122 |
| Until the reply is sent | 0.2 / 1.3 | 0.2 to 0.3 / 1.3 to 1.7 |
| **The leader's tunnel thread** | **98% busy;** 90,000 packets/s in, 92,000 out | **96%;** 77,000 in, 74,000 out, 1,200 dropped |
| Leader, percent in user space / kernel / waiting for a CPU: sequencer | 27 / 12 / 9 | 29 / 10 / 10 |
| The busiest worker | 10 / 28 / 6 | 8 / 22 / 7 |
| Peer thread | 18 / 16 / 8 | 19 / 14 / 9 |
| Log writer; disk busy | 10 / 27 / 15; 54 | 8 / 22 / 30; 45 |
| Idle cores: leader, a follower, a gateway | 4.1, 6.6, 2.3 | 3.8, 6.3, 1.8 |

Each replica's acknowledgements were not timed again. The slowest requests are those of gateways whose sessions have moved to TCP: the seconds with a p99 above 2 s come with 15,000 to 120,000 requests/s over TCP.

## What was found

One run per row, so only large differences count. The first seven rows are from another cluster, and the rest from that of the result.

| Variant | Offered | `ok` per second | p99 | The leader's stolen cores |
|---|---|---|---|---|
| Before | 200,000 | 198,000 | 71 to 123 | 0.7 |
| The first [concurrency limit](standing-queues.md), 76eceb21 | 200,000 | **132,000** | 346 to 570 | 1.1 |
| With pacing also while a session is limited; not kept | 200,000 | 121,000 | 209 to 671 | 2.2 |
| Also without TCP for a backlog | 200,000 | 156,000 | 256 to 604 | 0.6 |
| A target of 50 ms instead of 20 | 360,000 | 151,000 | 596 to 3,288 | 0.6 |
| That target, and [a generator that keeps its pacing](bugs/overload/generator-ends-pacing.md) | 300,000 | **261,000** | 225 to 255 | 0.2 |
| The same | 400,000 | 210,000 | 257 to 621 | 0.4 |
| The wider targets of 03f8f1ab, and that generator | 300,000 | 191,000 | 409 to 759 | 0.1 |
| With [relay timeouts](bugs/consensus/relay-routes-change-with-jitter.md) that are 100 ms longer | 300,000 | 212,000 | 440 to 3,641 | 0.1 |
| The final version | 300,000 | 175,000 | 625 to 2,466 | 0.2 |
| The same, but a session never leaves datagrams; not kept | 300,000 | 202,000 | 705 to 881 | 0.8 |

- **This network's capacity rises with its delay,** because paced sessions fill their packets. I first blamed the concurrency limit for the fall to 132,000/s, and then its rule that ends the pacing. Counters showed that 99% of the moves to TCP came from the generator's flush.
- **Relay routes changed with the jitter,** and each change resent entries. That is fixed, but the worst seconds did not improve measurably.
- **One run failed its verification,** that with 360,000/s. Its first deposits found funds held on accounts that the previous run had used. That run had released its accounts 1 s after its last deadline, while the idle leader still appended
  only about 2,000 no-ops/s, which expire 8,000 holds/s. That is the [expiry's smallest window](expiry-pacing.md) per round trip, so the pacer probably takes this network's jitter for a queue. [That was fixed later.](bugs/overload/jitter-slows-the-expiry.md) Later runs paused for some seconds first.

## What stands in the way

- **Sessions move to TCP in the overload,** for a backlog or after nine timeouts: one gateway reset 812 channels in 25 s. TCP takes more packets and hides losses from the limit. Forbidding both moves gave the last row above. It was not kept, because bulk sessions and blocked
  UDP need them, and a rule that tells those from a queue was not built.
- **Even then p99 was 0.7 to 0.9 s,** of which the commit was 0.2. Each session detects the queue alone, from about 100 requests/s, and the first refusals came 0.6 s after the surge in the one onset that was traced.

## After the rework

The overload control was then rebuilt (a31dd225 and later), and a slow relay is now replaced (16760634). The question for one more cluster of the same size: did either make this
overload worse than with 0.4.0, or than above, in the p99 of `ok`, the worst second, the refusals at the sustained rate, elections, route changes or verification?

**Answer: not in the overload's p99, refusals at the sustained rate, elections or verification, and routes change less than with 0.4.0. The worst second is lower than above in two of three runs, as is that of 0.4.0 on this cluster.**
The version before the rework was not run here, so these runs cannot tell its effect from that of the machines.

The method is the same, with 60 s of overload for both versions, each with its own `flatlog bench`. 0.5.0 is bbddef08. Each run had a new cluster with `segment_count = 32`, `max_accounts = 2000000` and `max_holds = 4000000`.
The leader's machine decides much of the result, so the runs of a pair had the same leader: replica 1, 5 and 1, by a transfer where needed. The hypervisor took 0.5 to 1.1 of its cores on average.
The probe answered 71,000 of 150,000/s, at a p99 of 2.8 to 4.5 s. All six runs verified on five replicas, and none had an election.

| Version | Sustained: p50; p99; refused | Overload: `ok` per second | p50 | p99 | Over the sustained p99 | Worst second, of 150,000 | Seconds below 80% | Refused in the next 10 s | Route changes |
|---|---|---|---|---|---|---|---|---|---|
| 0.5.0 | 34 to 40; 95 to 142; none | 184,000 | 69 to 85 | 948 to 3,339 | 9 to 35 times | 47% | 6 | 0.004% | 53 |
| 0.4.0 | 12 to 15; 46 to 92; none | 188,000 | 190 to 233 | 2,181 to 4,010 | 24 to 86 | 42% | 7 | 0.1% | 215 |
| 0.5.0 | 40 to 43; 91 to 451; 0.04% | **137,000** | 93 to 103 | 1,602 to 3,423 | 6 to 38 | **34%** | **20** | 3.5% | 72 |
| 0.4.0 | 30 to 34; 73 to 304; 0.02% | 153,000 | 388 to 480 | 3,238 to 4,631 | 14 to 64 | 46% | 11 | 18% | 226 |
| 0.5.0 | 22 to 25; 71 to 107; none | 192,000 | 72 to 81 | 906 to 1,921 | 9 to 25 | 88% | 0 | 0.2% | 62 |
| 0.4.0 | 23 to 25; 74 to 147; none | 180,000 | 369 to 487 | 2,634 to 4,060 | 19 to 40 | 71% | 1 | 5.3% | 233 |

The seconds are the 57 to 59 in which all four gateways offered the overload. A first attempt at the second row sent no load, because one machine took 90 s to format its log; the run followed on that log, and a follower fell behind in it.

- **After the overload, refusals fell below 1%** within 2 s in all three runs. With 0.4.0 that took 1 s, over 10 s and 3 s.
- **In the second pair, 0.5.0 answered 11% fewer requests than 0.4.0,** and fewer than the sustained rate. Its median at the sustained rate was also higher in two pairs, although the first run ended at 13 to 28 ms. Neither cause was found.
- **Routes still change.** No metric counts that, so `ss` sampled the leader's bytes to each follower every 200 ms. A follower counts as direct if it gets over a quarter of the largest amount, and the table counts the changes of that set in 80 s.
  This misses shorter changes and includes catch-up traffic. The pair of direct followers changed 30 to 33 times, against 75 to 86 with 0.4.0. The samples do not show which changes were trials for a slow relay.
- **Sessions still move to TCP:** 16,000 to 28,000 requests/s on average and up to 109,000, against 75,000 to 104,000 on average with 0.4.0.
- **0.5 to 1.9% of the overload's refusals were `not_leader`,** with the reason `queue_full`, although the leader never changed and sent no such reply. 0.4.0 had none. They come in bursts at one gateway, and a run before the rework had them too.
  The library [gives its own refusals that status](bugs/overload/refusal-hides-missing-leader.md) once it has lost its leader, so a watch connection probably times out behind the saturated link. That was not traced, and is not fixed.
