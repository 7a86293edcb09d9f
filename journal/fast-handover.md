# Replacing a silent leader in milliseconds

**Problem.** In 0.3.0, a leader that was cut off at the peak cost the slowest request 83 to 92 ms, and a pause of 40 ms cost 47 to 56. The
target was 5 ms behind a switch, and 65 ms by default. A plain election timeout of 3 ms reached 9 to 10 ms in two runs, and 510 ms in a third.

Figures are the slowest request of each fault, on `emulated`, with five replicas and the generator on one 32-core virtual machine.

## Why a short election timeout fails

Every timer scales with it, so check-quorum and the candidates' retries fire on ordinary stalls too. Votes split. And a leader that resumes
between the pre-vote and the vote extends the voters' logs, so the candidate deposes it and cannot win. Pauses near the timeout are the most
common ones, so that race is no rarity. On a development machine with 146 s of steal time, one run of 4 s had 618 elections and a request of 17 s.

## The election

| Option | Outcome |
|---|---|
| One successor, named in advance | Chosen. Nobody else campaigns early, so no vote splits, and the ordinary timers stay as they are. |
| Followers broadcast their logs, and the longest campaigns | Not built. Each must wait for the others' reports, and sites and priorities could not count. |
| A voter that confirms the silence refuses the leader for a while | Not built. It closes the race only until that time is over, and a stalled successor would stop commits. |
| Voters send the successor the entries that it lacks | Chosen, both during the probes and after a refused vote. The vote fences the old leader, so the second transfer is final. The entries continue the last term of the successor's log, so they equal a request of that leader that arrived in time. |
| Voters vote at once, and the candidate counts a vote when it has that log | Not built. It saves a write in the rare race, but moves the election restriction out of the voter. |
| Leases | Not considered: safety would depend on clocks. |

Without the missing entries, `LeaderThatResumesAtAnyMomentOfTheHandoverCostsNoMore` fails. Its first version passed anyway, because the
simulated write between the candidacy and its requests was too short for the race; the mutation test showed that.

## The clients were the larger part

| Build | Timeout | Fault | Slowest request of each fault, ms | First reply, ms |
|---|---|---|---|---|
| Only the election | 2 ms | Pause | 8.9, 10.4, 11.7, 11.8, 12.1, 13.7 | 3.5 to 4.2 |
| | 2 ms | Cut off | 9.2, 9.5, 9.8, 16.1 | 3.3 to 4.6 |
| | Off | Cut off | 73, 74, 79 | 57 to 63 |
| Also channels in advance, and delayed notices | 1 ms | Pause | 4.3, 4.3, 4.9, 4.9, 5.0, 5.6 | 1.8 to 2.5 |
| | 1 ms | Cut off | 4.0, 4.1, 4.5 | 1.9 to 2.0 |
| | Off | Cut off | 69, 69, 70 | 58 to 60 |
| The final build, on a quieter host and with six workers instead of four | 1 ms | Pause | 3.2 five times, 3.5 | 1.7 to 1.9 |
| | 1 ms | Cut off | 3.2, 3.4, 3.4 | 1.9 to 2.1 |
| | Off | Cut off | 60, 61, 62 | 53 to 55 |

In the first build, requests that were sent 30 ms after the handover still waited 8 ms in the new leader's sockets. Sessions used TCP until they
had opened a datagram channel, and four workers cannot serve the peak that way. Standby connections now open and ping their channels in advance.
The same build delays the notices of replicas that do not serve, of which each client read about eight before the one that mattered. The two
changes were not timed separately. Lending every session its loop's watch connection would have helped too, but only gateways with many sessions.

On one host, a leader that is cut off kept spinning on `leader_cpus` until it stepped down, 45 ms after its successor needed them. It now releases them
when no majority answers. That is in all rows above, so its own gain is unknown; at most it is the step from 83 to 73 ms.

The default's remaining 69 ms were the timeout of 55, and 14 for the election and 17,000 retries. The timeout allowed for a heartbeat interval before a
pause, which does not exist under load. It is now 50 ms there.

**6,000 connections, none on standby.** A kill had cost 776 ms once, for dials. No dial rate meets 50 ms: both ends take 125 µs, on three CPUs. A spare
connection per loop and replica would need slots of `max_connections`. The watch connection exists whenever a leader is known, so sessions borrow it:
10.8 and 12.0 ms.

## Noisy hosts

The noise is a real-time process on each CPU that takes it for 1 to 12 ms, twice per second. With a timeout of 1 ms, a run of 5 s had three handovers and a
slowest request of 54 ms; the default had none and 12 ms. That run also had 6 s of steal time, against 1. Even without noise, one run with a timeout of 2 ms had an unneeded
handover. The suspected cause is a stall of the sequencer's thread inside a poll, which silences the leader although its host runs.

| Option | Outcome |
|---|---|
| Only the budget | It acts after the damage, and still allows one unneeded handover per 55 s. Kept as the last resort. |
| Charge the budget for the followers' stalls, as a forecast | Not built. By the rate of 1 ms stalls in quiet runs, it would have suspended handovers there too. |
| The peer threads repeat the successor notice while the sequencer is stalled | Chosen. A handover then needs all of them to stop together. The repeats end after a quarter of the election timeout, so a hung sequencer is still replaced sooner than by default. |

A voter also confirms only at a second probe. After a stall of its own receiving thread, it may read a probe just before the leader's requests.

With both, four quiet runs of 242 s in total had no handover at 1 ms, although one had a commit gap of 4 ms. The target's 10 minutes were not run.

That build also ran on a host that happened to have 45 to 97 s of steal time per run; the
plain timeout had 138 to 177 elections in 6 s, and the handover 0 or 1. That one run had 108,685 failed requests, so "never worse than the default" is not
shown. Most injected pauses caused no handover there, probably because the budget was used up during the setup; the logs were not kept.

### Only a quiet host succeeds

On a development machine that was busy with compilers, the logs showed three handovers within 150 ms of the start, and more whenever the budget allowed. Each moved leadership to a
host that was just as noisy. What decides the gain is the successor's noise, not the leader's, so a follower now counts its own pauses, and a noisy one is not named.

| Option | Outcome |
|---|---|
| A timeout that follows the longest recent silence | Not built. The first long silence still causes a handover, and a noisy leader would keep leading beside quiet followers. |
| The leader suspends handovers after its own pauses | Not built, for the second reason. |
| A follower with more than one pause per 2 s is no successor | Chosen. One quiet follower of four is enough, so rare stalls suspend nothing. |

With a real-time process on each CPU, two runs of the previous build had 2 and 3 handovers, setup included, and five runs of this one had none.

**The failed requests were probably not the handover's.** I expected them to end with it. The previous build failed 308,197 requests, evenly over six seconds without an election. This build failed up to
312,092 without any handover, and the default 366,191 in one of four runs. All were `queue_full`: an overload that lasts while the host lacks the capacity. All four runs with over 20 s of steal time had
one, and one of the five with less. The original run kept no logs, so its cause remains an inference. [The last section](#the-finished-feature-at-the-peak) has the runs.

## Sites

2 + 2 + 1 voters, 1 ms apart, with the first build. One run each, with 2 to 6 s of steal time.

| Case | p50 / p99 / p99.99, µs | Elections |
|---|---|---|
| No fault, 5 s | 1,196 / 1,352 / 2,425 | 0 |
| A follower's site is cut off for 5 s | 1,204 / 1,630 / 3,195 | 0 |
| The leader's site is cut off and returns | Slowest request 85 ms | 1, and 1 transfer back |

The distance adds only its round trip to the median. The p99.99 misses the round trip plus 250 µs, as it missed 250 µs without sites in the same hour, at 934.
On the noisy host, 44 s without a follower's site caused no election either.

To separate the product from the emulation, the same layout ran with a round trip of 0 and of 1 ms; [sites.md](sites.md#latency-with-sites-1-ms-apart) has the figures. Without any distance the
p99.99 is already 246 µs, and 326 with a site lost, so the target leaves the distance nothing. The emulation and the batch interval together add 11 µs to the median. Most of the earlier 2.4 ms was steal time.

## Failures of the simulator's scenarios with sites

Two scenarios had failed when sites added one periodic frame. Sweeps over seeds showed that both failed in about 5% of them, with or without sites.

- `LeaderThatIsUnreachableAfterAResetIsReplaced` found a fault. After a reset, the pre-candidate and the voters that deferred to it all waited for
  a random timeout, and then split the vote. It now continues at the idle timeout: 0 failures in 300 seeds.
- `QueryAfterTheDeadlineOfAnUncommittedCommandNeedsALaterEntry` stalled the disks too late, so a periodic result record could supply the later entry.

Seed 3700959, replayed on the commit that it failed on, was a fault of the checker. The cluster rightly refused with two of its three voters wiped. The
third still listed five, and the checker counted two removed replicas among them as intact.

## The finished feature at the peak

The slowest request of each fault at the [peak](../docs/reference/performance.md), with five replicas and the generator on one 32-core AMD EPYC virtual machine.
Storage is `emulated`, which is not durable. Each row is from one run, with under 0.2 s of steal time, or 2 s for the last.

```sh
flatlog bench --workload workloads/fault-leader-partition.toml --directory /dev/shm --profile emulated --set handover_timeout_us=1000
```

| Fault | `handover_timeout_us` | Slowest request, ms |
|---|---|---|
| The leader is cut off | 1000 | 3.2, 3.4, 3.4 |
| | 0 | 59.8, 60.8, 62.3 |
| The leader pauses for 40 ms | 1000 | 3.2 five times, and 3.5 |
| | 0 | 41.3 to 41.7 for four pauses, without an election |
| The leader is killed, with 6,000 connections and none on standby | 0 | 10.8, 12.0 |

One run of 240 s at the peak without faults, with `handover_timeout_us = 1000` and 1.8 s of steal time, had no handover and no miss. A successor was named in all 122 samples.
The client's p50 / p99 / p99.99 were 94 / 184 / 512 µs. Longer runs are not measured.

Those 2,000 sessions share at most 250 event loops. The new leader sends one notice per loop, so separate gateways take longer.

For noise, a real-time process on each CPU took it for 1 to 40 ms, on average 60 ms after the last time. The runs had 4 or 6 s of the peak and no other fault:

| `handover_timeout_us` | Handovers | Steal time, s | Slowest request, ms | Requests refused with `queue_full` |
|---|---|---|---|---|
| 0 | | 0.3, 9, 14, 32 | 620, 357, 377, 207 | 0, 0, 0, 366,191 |
| 1000 | 0, 0, 0, 0 | 4, 9, 22, 26 | 453, 603, 430, 391 | 7,989, 0, 312,092, 282,864 |

The refusals come from the [overload control](../docs/internals/architecture.md#overload), mostly when the hypervisor also took much of the CPU time. Four runs do not show that both settings refuse equally often.

A later series had milder noise, 1 to 12 ms twice per second on each CPU, on a development machine with other work and under 0.8 s of steal time. Each cell is three runs of 8 s that alternated, without a miss:

| Case | Slowest request by default, ms | With `handover_timeout_us = 1000` | Elections by default; with it |
|---|---|---|---|
| No fault | 16.3, 12.1, 12.5 | 16.2, 14.6, 13.4 | 0; 0 |
| The leader is cut off | 74.4, 56.2, 60.0 | 59.7, 60.8, 62.2 | 1 each; 1, 1 and 2 |

The ranges overlap, and the medians of p99.99 were 11.1 ms for both without the fault. The cause of the second election in one run is not known.

An attempt at a long quiet run met a host that stole 415 s in 240 s. It had five elections, of which the log's last lines show one as a handover, no miss, a p99.99 of 34 ms and a slowest request of 68 ms. Hot threads had 6 blocking
switches, whose cause is not known. The default did not run beside it.
A second attempt, of 360 s, lost 1,135 s. It had two elections, at least one of them a handover, 151,398 misses whose reasons were not kept, and a slowest request of 163 ms. So ten quiet minutes remain unmeasured, and on a host
that turns noisy, needless handovers do occur.
