# Where the commit's microseconds go

Times are in µs, on `peak.toml` with the `emulated` profile, which is not durable, on the quiet 32-vCPU machine, with 4 workers and 2 peer threads unless noted.

## Problem

The median request took 115 to 127 against a bare probe's 60 to 66, and [earlier variants](median-and-serial-step.md) left about 45 of the gap unexplained. The suspects were the follower's
two hand-offs between threads, its apply, the leader's pause between polls, and cache-line transfers.

## Method

Each hot thread of each replica appended a stage, an index and the time to a mapped file. A script followed every third entry through the follower whose acknowledgement completed its
majority. The table has the means of the fastest 90%, which add up, unlike medians. Variants alternated every 67 ms within one run.

## The stages

| Stage | Before | No pause, and the two scheduling changes |
|---|---|---|
| The leader's poll starts, until it has published the entry | 5.2 | 2.8 |
| Until a peer agent starts to send it | 9.2 | 9.3 |
| Until the follower has read it | 8.9 | 8.4 |
| First hand-off: until its sequencer's poll | 1.7 | 1.8 |
| Verification and the append | 1.6 | 1.6 |
| Until the write starts | 1.7 | 1.8 |
| Until it is reported durable; 20 are the emulated device | 26.6 | 26.6 |
| Until the acknowledgement is queued | 2.0 | 1.3 |
| Second hand-off: until its send starts | 1.5 | 1.6 |
| Until the leader has read it | 10.1 | 10.0 |
| Until the poll that commits | 7.8 | 1.9 |
| Until the reply is published | 8.0 | 3.9 |
| Total | 84.1 | 70.9 |

**The gap has no single cause.** The follower's hand-offs, the first suspect, cost 3.2 together. The pause cost 9 here and 7 more before the append, not the 5 that was measured with six workers, because it also
bunches the replies. The rest is waiting behind other batches. Every thread on the path sends or writes again as soon as it can, so each is nearly always busy, and an entry waits about half a cycle at each. Two peer threads
started 170,000 sends per second, so a cycle of one thread is 24. Four threads shortened the wait before the send by 4 to 7, and the followers' smaller batches added as much.

Outside this table, the median has 9 of generator lag, 5 to the leader's socket, 8 to 12 until the append, 3 until a worker has the reply, and 15 until the client has read it. Three quarters
of a worker's and a peer thread's samples are in the kernel, and no function has over 5%.

## Options, each by itself

The gain is in the trace's total, on the machine of the table (A) and on a slower one (B), where two equal variants differed by 1.8.

| Option | Gain | Kept |
|---|---|---|
| No pause after a poll | A: 8.6, and 15 to 19 at the client | Yes |
| A pause as long as the poll, at most 3 | A: 7.3 | No: it saves few polls |
| A completion is acknowledged before the next write is submitted | A: 3.3; B: 1.8 | Yes, if writes take under 50 |
| A busy thread polls its idle peer and client agents every 25 | B: 4.8 | Yes |
| The lookups of the log's file names overlap with the write | B: 3.8 | Yes, if writes take under 50 |
| The three rows above together | B: 7.4 | |
| With them, a follower starts its next write before it applies | B: 2.7 more | Yes |
| With them, two writes in flight instead of three | B: −9 | No |
| 8 `pause` instructions after an idle loop; 32 | At the client: 0; −2 | No |

All kept options together lowered the client's p50 by 22 to 30 with 2 peer threads, and by 13 to 15 with 4, in each of twelve runs. p99 fell by 4 to 45. On `disk`, p50 fell by 8 and 25.

The name lookups detect a deleted file before an acknowledgement. They still follow the arrival of every entry in the batch, and are repeated if the write takes 50 or more. A deletion in
the remaining interval is concurrent with those commands, and no client can tell it from one just after the reply.

## What the pause bought

`thread-stalls.toml` stops a random thread of the leader for 2 ms every 100 ms. Two alternating runs of 9 s:

| | p50 | p99 | p99.9 |
|---|---|---|---|
| With the pause | 131, 133 | 254, 266 | 1,507, 1,802 |
| Without | 118, 113 | 399, 346 | 2,261, 2,196 |

Neither meets that workload's target of 400 at p99.9. Without injected stalls, the pause costs every request more than it saves the few. So it is off, and `sequencer_pause_us = 8` restores it. It [later became adaptive](stall-exposure.md).

## The tail

Of the slowest 1% of entries in a quiet trace, 59% were appended in one tenth of the 4 ms timer period, and 35% in two other tenths. The tick stops a CPU for about 50, and these entries
lost that time mostly in the follower's read and write. The slowest 0.1% had waited for one longer stall, and then for its backlog: 65 in a poll that admitted it, and 145 while it was applied.
So p99 is about 100 above the median, p99.99 at least 100 above that, and **250 is not reached on this machine**.

## The serial step at capacity

A profile of the leader's sequencer in `capacity.toml`, on machine B. It was busy all the time, and a follower's had about 85% of its samples in work.

| Load | Committed | Ledger | Admission | Rest of apply, and replies |
|---|---|---|---|---|
| Mixed sizes | 1,680,000/s | 41% | 28% | 22% |
| 64 bytes | 2,420,000/s | 43% | 24% | 25% |

The ledger alone took 240 and 180 ns per command, which allows 4.1 and 5.6 million per second on a thread that does nothing else. `memmove` was 4% and 1%, and the log writer and the peer threads were mostly idle.
So receiving into the ring, or sending and writing from it, would not raise the capacity, and was not built. Entries that hold several commands would remove at most the last two columns. Four million per second
need those, an apply thread on every replica, and a faster ledger together. None of them was built.

## The default layout against 0.3.0

docs/performance.md has three alternating runs of 6 workers and 2 peer threads. With two followers cut off, p99 was 202 to 226 µs, so the 823 µs of
the single run with 4 workers did not recur. With 1% packet loss as well, neither version had an election or a miss.
