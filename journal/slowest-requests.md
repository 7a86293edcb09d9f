# What the slowest 0.01% wait for

Times are in µs, on `peak.toml` with the `emulated` profile, which is not durable, on three 32-vCPU AMD EPYC machines. Variants [alternate within one run](median-and-serial-step.md#method).
Their percentiles leave out the few milliseconds around each request of over 330 or 400, which one stall of the host would otherwise decide. Two equal variants differ by up to 20 at p99.99, and 3 at p99.9.

## Problem

The client's p99.99 was 255 at best, against a target of 250. The suspects were the timer tick, waits behind another send, the generator, and long polls of the sequencer.

## The cause: pauses of all CPUs at once

Each hot thread recorded its loops and polls of over 25, and a script joined them with the slow requests.

- **There are three periodic pauses, not one.** The guest's tick comes every 4 ms. Two more come every 10 ms each, probably the ticks of two hypervisors. Each stops all CPUs together, for 20 to 45 on a development
  machine, and about 70 on one of the quiet ones. Together they come 450 times per second, so p99 is the median plus one pause and the burst that follows it.
- **The slowest 0.05% meet two pauses,** or one long one. In one run, two thirds of them were due in three windows of 200 within the common period of 20 ms. The phases differ between machines, and so does p99.99.
- **Of the 22 largest groups of requests over 235 in one run, all overlapped a pause of the leader's and the followers' threads together.** The first eight were 100 ms apart, and took 120 to 200.
  In a second run, about half were stalls of the sequencer alone, of 119 to 888. All but one were in polls without timers or a new snapshot, and their cause is not known.
- Other threads of the guest matter little: in 22 s, none took a spinning thread's CPU for over 400.

No thread can hide a pause of all threads. The probe meets the same pauses, and has its p99.99 of 180 to 245 from a median that is 30 lower. So p99.99 moves with the median: 222 at 89, 242 at 93, and 270 at 100.

## Options for the tail

Four runs, of which two had 8 spinning cores. None was kept.

| Option | p99.9, each run | p99.99, each run |
|---|---|---|
| None | 229, 248, 224, 229 | 270, 285, 272, 258 |
| The leader's timers run in three polls instead of one of 30 (d7cb49d8, removed by 3bb21c67) | 233, 249, 222, 228 | 289, 285, 256, 258 |
| They run four times less often, as a bound | 232 and 222 | 276 and 251 |
| Three polls, and a standby that was paused itself takes nothing over for 24 | 231, 243, 223, 228 | 274, 273, 257, 266 |
| Three polls, and takeover after 60 instead of 24 | 230, 249, 224, 228 | 272, 289, 261, 254 |

I expected the timers to matter, since they are a fourth periodic pause: 200 times per second, Raft's takes 9.5 and the sequencer's 17, all of it cold code. But they stop only one thread, and the other stages go on.

## Options for the median

The change of p50 in two runs, on a machine with a median of 99 and 115.

| Option | Change | Why it was not kept |
|---|---|---|
| A client that never sleeps keeps its socket out of epoll | −0.5, −1.6 | Only for such clients, and each poll needs two system calls |
| `IP_PMTUDISC_DO`, which spares a shared counter of packet ids | −0.2, −1.4 | A path with a small MTU would fall back to TCP |
| A worker sends replies before it reads; reads before it sends | +1.5, +1.7; +0.1, −0.5 | No gain |
| `pause` instructions in idle loops, of the generator or the replicas | 0 | No gain |
| Five writes in flight | −0.7, +0.5 | No gain |
| No lookups of the log's file names, as a bound | −2.7, −2.7 | They detect a deleted log |
| All gains together | −4.7, −4.7 | |

## What stands in the way of 1.4 times the probe

The probe's p50 and p99 of 63 and 116 allow 88 and 162, where flatlog had 90 and 177. The first two options would reach the median, but all together lower p99 by only 1 to 6.
Of the median, 58 to 65 lie between the append and the commit, of which the write takes 20 and two sends 9. Both peer threads of the leader send without a break, 115,000 to 133,000 times per second each, so an entry waits for one send
and its acknowledgement for another. [More peer threads](commit-latency.md#the-stages) move that wait to the followers. A thread that only reads acknowledgements might save 5 to 7; it needs `PeerDatagramPath` split by direction, and was not built.

With 8 spinning cores, p50 is within 4 of that with 10. After a pause, four workers need longer for the burst: the slowest 0.1% wait 33 to 53 before the append instead of 16 to 30, and 19 to 27 for their reply's send instead of 9 to 18.

## The final build

Three runs of 10 s of b8ea92a9, without variants, each followed by 4 s of the probe. None had a miss, an election, or an allocation, page fault or blocking switch on a hot thread.

| Stolen, s | Client p50 / p99 / p99.99 | Commit p99.99 | Probe |
|---|---|---|---|
| 0.11 | 97 / 199 / 416 | 317 | 61 / 118 / 407 |
| 0.27 | 97 / 192 / 811 | 528 | 70 / 511 / 4,401 |
| 0.06 | 90 / 179 / 250 | 181 | 57 / 109 / 189 |
