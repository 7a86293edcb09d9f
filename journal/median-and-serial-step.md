# The median, and the serial step's share of the time

Times are in µs, on `peak.toml` with the `emulated` profile, which is not durable, on a development machine with nothing else
running. [data-path.md](data-path.md) has the design that this tunes.

## Problem

The datagram path had a client p50 of 1.7 times the probe's, and missed the thread-stall target. Its earlier comparisons
could not see a gain of 2 µs: two runs of one executable differ by up to 20, probably with the host cores that the virtual CPUs get.

## Method

A temporary table switched variants every 67 ms by the monotonic clock, in all processes at once. The report grouped requests by
their due time, and left out the first 5 ms after each switch. One run of 8 to 22 s compared 6 to 18 variants, with about 250,000
requests or more for each. Two equal variants differed by 0.3 µs in the mean of the requests under 200 µs, which is the figure below.
The first variant of a run may read up to 0.7 high. The share is the time between the clock readings at both ends of the leader's polls.

A trace first showed where the 53 µs from append to commit went: 11 until a follower has read the entry, 2 to its ring, 3 waiting for a write slot,
21 for the write, 5 to 7 until the acknowledgement's send starts, 5 to the leader and 4 to 5 to the commit. Most waits are behind another send,
which takes 4 to 5 µs on loopback.

## Options, each by itself

| Option | Mean | Kept |
|---|---|---|
| Three log writes in flight instead of two | −2.4 | Yes |
| Four; eight | −2.5; −2.4 | |
| The client skips its dialer unless it is due | −1.8 | Yes |
| Takeover after 24 µs instead of 8, so a busy thread keeps its agents | −1.6 | Yes |
| A follower starts its write before it applies | −2.1; −0.4 in a second run | Yes |
| Idle peer connections are read every 500 µs while entries commit | −0.4 | Yes |
| The same, and an active TCP connection every 100 µs instead of 20 | −2.4 | No: it would delay a large batch |
| A peer agent sends before it looks for a second packet | −1.6; −0.7 | Yes |
| The three kept rows above together | −3.1 | |
| Peer agents without traffic are polled every 20 µs | −1.4 | |
| Workers check their TCP connections every 50 µs | −0.5 | No: it delays TCP clients |
| A socket counts as neglected after 2 µs; after 15 | −1.2; +0.5 | No: at 2, the time stamps took a fifth of a worker |
| The client reads its UDP socket without epoll | −1.0; +0.3 | |
| Peer agents drop acknowledgements below the commit index | −0.7, with the same share | |
| The leader's own durable index starts no poll | +0.9 | |
| The queues are prefetched during the pause | +1.1 | |
| Generator: a group changes threads when 3, 8 or 20 µs overdue instead of 0.5 | −1.4; −2.2; −2.9 | Yes, at 16 |
| Generator: the next request is prepared in a later step | −0.9 | |

The generator's gain is the instrument's and not the product's.

## The serial step

A stall of the sequencer's thread inside a poll is the one stall that nothing hides, so the share of the time in polls multiplies
the tail. A profile by instruction showed two kinds of avoidable cache miss in it:

- Three dependent misses on the session, its page table and its window slot, 13% of the thread's time. `has_work` now loads them before
  the lock is taken, with reads that may race and are only hints. The share fell from 62% to 56% without a pause, and from 44% to 40% with it.
- Loads of lines that the sequencer wrote and other cores then read, which moves them on this processor: the previous entry's id, the published
  indexes, and the free space beside the write counters. Private copies took `send_append` and `publish_log` from 6.8% of the thread's time to about 1%. Loading the
  free space early gained 1 to 2 points of share, and preloading the entries to apply 1.

What remains is flat: 0.65 µs for each poll, and 0.95 for each command with its acknowledgements, against the probe's assumed 0.4. The pause between polls then
trades the median for the share:

| Pause | Share | Polls per second | Mean |
|---|---|---|---|
| None | 52% | 471,000 | −3.4 |
| 1.5 times the poll, at most 5 µs | 36 to 38% | 175,000 to 224,000 | |
| 2.5 times, at most 8 µs: chosen | 32% | 105,000 | +2.1 |
| 3 times, at most 10 µs | 27 to 30% | 83,000 to 95,000 | +3.4 to +4.2 |

The tail is the product's purpose, so the pause became longer. A poll then has several requests from one queue, so the preload was extended from the first record
to the first KiB. With that, and without zeroing the group's array, `admit_group` took 1.3% of the thread's time instead of 3.7%.

## What a stall inside a poll costs

With only the sequencer's thread stopped, for 2 ms every 40 ms, each stall inside a poll put 920 to 1,030 requests over 400 µs. That is 3 ms of arrivals:
a request that is due 0.25 ms after the stall's end still waits 455 µs for a worker, because the workers have 600 replies to send. A p99.9 of 400 allows 6,600 such
requests in `thread-stalls.toml`, so six or seven stalls. Twenty hit that thread, so the share must be under a third, and a single run can still
miss the target by chance. Three runs had 387, 606 and 367. The last was traced, and had a share of 28%: the 180 stalls of other threads made 23 requests late in all, 16 of the
sequencer's none, and the other four 3,370. The machine's own stalls added 2,850.

- A minimum retransmission timeout of 900 µs instead of 400 saved 7 to 9% of those requests, and not the half that was guessed. It
  would double the tail under packet loss, so it was rejected.
- In a noisy run with 1,105 such requests per stall, ignoring every repeat of an answered command left 1,024, and never retransmitting 969. Groups of 32 instead of 64 left 1,084, no help
  with a backlogged socket 1,121, and at most 8 replies per send 1,267. None was kept.
- Sending the newest replies first would save a third by this trace, but would make the oldest wait about twice as long, and starve them in an overload. It was not built.

## Two followers down

With a bare majority, seven more threads are indispensable: two peer threads, the leader's log writer, and two threads of each follower. In a run with 0.1 s stolen,
p99.9 was 268 with two followers killed and 190 outside, or 1.41 times. With 3.3 s stolen it was 1,384 and 876. The peer threads are inside a send or a receive for over half of the
time, by the trace's packet rates, so takeover would hide under half of their stalls, and would add a system call to each receive. It was not built.

## Bursts

500 requests at one instant, at 400,000/s, had a client p99 of 639, and 208 for the commit. The probe with the same schedule had 621. Both generators need
over 300 µs to send one burst on loopback, so the target of 350 is below this host's floor.

## The disk

One pair of 8 s runs had 442 / 2,196 / 5,931 at p50 / p99 / p99.99 for flatlog, and 564 / 4,676 / 11,090 for the probe. Of flatlog's p99, 1,892 lay between the append and the commit, and it was the same
during snapshots and outside them. The tail is the shared device's, and it changes by the minute.

## Stalls at fixed intervals

The slowest requests of a quiet run come 0.51 s or 1 s apart, and last 1 to 44 ms. Those are the periods of the machine's own monitoring threads, which preempt a pinned thread. The benchmark spins
on 29 of 32 CPUs and the probe on 24, which probably explains why the probe meets them less often. A replica on its own host spins on at most 14, so nothing was added for it.

## A mutation that escaped

After the follower and peer agent changes, none of the eight seeds of `UncommittedEntriesDoNotFillTheLogOfAFastFollower` detected the mutation
`unbounded_uncommitted_tail`. The unmutated scenario passed. It now runs seeds 1 to 40, which detect the mutation and pass without it.
