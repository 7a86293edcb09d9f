# The cost of applying an entry

## Problem

At 3,000,000 commands/s the sequencer has 333 ns per command. `workloads/capacity.toml` reached about 1,200,000/s, and
`Ledger::advance_time` was a quarter of the sequencer's profile.

## Method

A scratch loop times only the prefetch and `ReplicatedState::apply_entry`, over 128 KiB buffers of entries with the
benchmark's mix: 64 sessions, 1 million Zipf accounts, holds closed oldest first, 2 s timeout, 1 s retention. Every
variant produced the same result checksum.

The host is noisy: one binary measured 141 and 217 ns minutes apart, and the spread stayed with the virtual machine
idle. Runs on different CPUs ranked the variants at random. So the variants of one comparison share **one CPU** at the
same time, and the figure is the median over buffers. Each comparison ran once. Compare within a cell only.

## Results

Nanoseconds per command, before and after each change.

| Change | 300,000/s | 3,000,000/s | The same, 20% of holds expire |
|---|---|---|---|
| Prefetch in groups of 32, one loop per dependent miss | 142 → 138 | 217 → 202 | 329 → 302 |
| A window slot with a short result is one cache line | 138 → 136 | 202 → 201 | 302 → 306 |
| Prefetch in groups for forgetting | 136 → 136 | 201 → 203 | 306 → 302 |
| Groups of 64, and only the stages that an operation needs (together) | 134 → 125 | 199 → 186 | 161 → 157 |
| Prefetch the holds that expire next, branch-free tree descent (together) | 125 → 125 | 186 → 187 | 157 → 134 |
| `-flto`; not kept, because the installed static libraries would depend on the compiler | 125 → 115 | 187 → 177 | 134 → 122 |

The kept changes gain 11%, 13% and 23%. **The goal of 80 ns is missed.** The second and third are within the noise.
The leader also used to run the whole prefetch twice, at admission and before applying. Now every replica runs it once,
for uncommitted entries, after it has sent its frames. The loop does not measure that.

## Admission, replies and follower accept

The ring's next lines are cold, and a queue's were last used by another core. A second scratch loop takes records from
another thread's queue, appends them to a 128 MiB ring and queues replies. Prefetching 4 KiB ahead of the ring's and the
queue's write positions, and 4 KiB instead of 2 ahead of the read position (changed together), in seven alternating
pairs of runs: 82, 89, 88, 43, 42, 87 and 106 ns per record before; 63, 38, 35, 60, 60, 44 and 60 ns after. Both versions
have two modes, probably by the distance between the two physical cores. The median went from 87 to 60 ns.

## The whole sequencer

The loops above miss what a running cluster adds. So the sequencer was instrumented with the cycle counter, and saturated by
`capacity.toml` with a 512 MiB ring. Figures are nanoseconds per command, for the fastest million commands of one run. The
host drifts by 20% within minutes: the third row's binary measured 486 beside the fourth row's.

| Change | Leader | Admit | Apply and reply | Prefetch | Follower |
|---|---|---|---|---|---|
| Before | 503 | 165 | 240 | 54 | 499 |
| `prefetchw` for the ring and the queues; without `-mprfchw` GCC emits a read prefetch | 456 | 150 | 220 | 63 | 456 |
| Requesters, replies and entries built in place | 410 | 135 | 213 | 43 | 398 |
| Loads instead of prefetches for ring entries, headers built in registers, no SLP vectorization (together) | 390 | 136 | 202 | 25 | 390 |
| `-flto` on the third row; not kept | 436 | 148 | 228 | 37 | 436 |
| No ledger at all, as an upper bound; not committed | 340, not saturated | 159 | 127 | 20 | 335, not saturated |

- One 16-byte load of just-stored fields had 13% of the leader's samples. Such a load waits until all earlier stores have
  left the store buffer, and those miss the cache.
- 192 prefetch instructions in a row took almost no time and removed almost no miss, so the processor probably drops them.
  Plain loads work.
- Spinning threads do not slow their neighbours: a compute loop took 43 to 47 ms with 24 other virtual CPUs idle, spinning
  or spinning with `pause`.
- The host seems to back huge pages with small ones. A pointer chase over 8,192 lines, which fit in the L2 cache, took 5 ns
  per line when they were adjacent and 22 to 42 ns with one line per 4 KiB page. A random line of a large table costs 204 ns,
  or 12 ns with others in parallel, and a sequentially written line 10 ns. The leader writes about 8 lines per command, reads
  6 from another core and touches about 9 at random, so memory alone takes over half of the 333 ns.

Applying on a second thread was not built. The last row is its upper bound, with the ledger and the snapshotters' work
free: that run held 3,000,000/s with a p99 of 4 ms in one of its three seconds, and refused commands in the other two. The
split would need one more CPU for each of the five replicas, which this host does not have, and it would put another
serial thread on every command's path at the peak.

## Wrong guesses

- Half of the prefetcher's samples were on two prefetch instructions, so page walks looked like the whole cost.
  Grouping them gained only 3 to 8%. The rest of the profile is flat.
- `advance_time` is 2% of the loop while holds are closed in time. It is large only when many holds expire, which
  overload causes: it was probably an effect of the missed rate, and then made it worse.
- A deadline tree with lazy lower bounds would make closing O(1). It was rejected unbuilt: repair after a time jump is
  unbounded, and bounding it would make results depend on state that the snapshot lacks.

## The floor

Measured on the busy machine: a dependent chain of multiplications ran at an effective 2.35 GHz, a dependent random load
took 250 to 390 ns, and independent prefetches 4 to 7 ns each. A command has about five random lines, so memory allows
about 30 ns. The remainder is instructions and mispredicted branches.

## Snapshots

Unchanged. With 1 million accounts and 1.8 million holds the snapshot is 21.9 MB: about 4 bytes per account and 10 per
hold, with the benchmark's sequential ids. It is encoded in 35 to 58 ms. Random 128-bit ids would need 16 bytes each.

## Version 0.1.2: the sequencer's instructions

A scratch program loads each variant of the real `Sequencer` as a shared library, and polls them in turn on one CPU, while
another CPU produces requests or frames and copies the ring. It has no sockets and no disk. Times are relative to the first
row, from the interquartile mean of 40 paired rounds; differences under 3% are noise. Instructions per command are from
callgrind, which has no noise. Each row includes the rows above it. All followers had the same state checksum.

| Commit | Change | Leader: time | instructions | Follower: time | instructions |
|---|---|---|---|---|---|
| | Before: medians of 296 and 258 ns | 1 | 1,979 | 1 | 2,308 |
| 68fcf2f | AVX2 for long checksums | 1.01 | 1,979 | 0.82 | 2,193 |
| 89d8d70 | Append and verify without store forwarding stalls | 0.99 | 1,939 | 0.80 | 2,129 |
| 4794355 | One space check per group of requests | 0.90 | 1,754 | 0.83 | 2,130 |
| 5b93628 | Hash each result one command later | 0.92 | 1,765 | 0.85 | 2,140 |
| 856c88b | SSE2 tag matching, inlined hold table | 0.88 | 1,674 | 0.80 | 2,050 |
| d4c5a79 | Prefetch the next group's entries and the deferred replies | 0.84 | 1,705 | 0.84 | 2,070 |
| 1d299bc | Apply reuses the slots that the prefetch found | 0.82 | 1,676 | 0.79 | 2,042 |
| f8720f8 | Prefetch queues and the ring in blocks of 1 KiB | 0.79 | 1,619 | 0.79 | 2,014 |
| 12c1e4b | Inline the leader's append, queue and reply paths | 0.72 | 1,431 | 0.77 | 2,013 |
| 92b8f24 | Inline accept and apply | 0.71 | 1,388 | 0.74 | 1,933 |
| 62a9f6e | Groups of 32, at most 128 entries ahead (with 61d2590, which applies in small steps) | 0.73 | 1,414 | 0.76 | 1,957 |

Variants that were not committed, as leader and follower times after and before:

| Variant | Leader | Follower |
|---|---|---|
| Consecutive hold ids share one hash, at a fixed stride between buckets | 0.81 against 0.84 | 0.78 against 0.84 |
| No loads of the ring's entries before the ledger's prefetch | 0.82 against 0.71 | 0.96 against 0.74 |
| Read instead of write prefetches for the ledger | 0.69 against 0.71 | 0.73 against 0.74 |
| `-flto` | 0.76 against 0.71 | 0.83 against 0.74 |

The first of these helps only clients whose ids are sequential, as the benchmark's are.

Several rows are within the noise, so each of those was then taken out of the last row alone (60 rounds, while the host was slow:
the unchanged library took 341 and 309 ns). A second copy of the unchanged library measured 1.01 and 1.00.

| Change to the last row | Leader | Follower | Decision |
|---|---|---|---|
| Without 5b93628 | 0.97 | 0.99 | Removed by c3e5b71. |
| Without d4c5a79 | 1.08 | 1.04 | Kept. |
| Without 1d299bc | 1.06 | 1.05 | Kept. |
| Groups of 64, 512 entries ahead, as before 62a9f6e | 1.55 | 1.64 | Kept. The first table shows no such gain, so it may depend on the host's load. |
| With 276cd92, which prefetches the next group of requests | 0.98 | 1.01 | Kept on weak evidence: `admit_group` had 6 and 12% of a cluster's leader with it, and 12, 15 and 18% without. |

## Version 0.1.2: following the bottleneck

Each row is one run of `capacity.toml` on `emulated`, 4 to 6 s long, so the profiles are better evidence than the rates.

| Bottleneck | Evidence | Change | Result |
|---|---|---|---|
| The benchmark's model | A run of 5 s took 80 s to finish. | c1f9d92: paged maps and a counting sort. | 37 s, with a smaller ring and log too. |
| A late generator thread | Median lag 407 ms at 3,000,000/s. | 56958fa: smaller batches, and prefetches of request slots. | Median lag 0.24 ms. |
| The followers' sequencer threads | Median append to commit 3.8 ms, while the leader had no queue. The kernel's receive path had 30% of their samples. | ce3bbdc: `disk-log` polls the peer agents during a backlog. | The kernel has 1 to 7%. At 2,700,000/s, 0.4% refused instead of 7.4%, and median append to commit 278 instead of 680 µs (both with fa1ea2c). |
| The same threads, now reading another core's frames | Checksums had 19% of their samples. | fa1ea2c: prefetch 2 KiB ahead in a frame. | About 5%, at a 9% lower rate; over a quarter of the samples are idle polls. |
| The log writers | Activating tmpfs pages had 20 to 25% of their samples, in the first pass over the log. | ac557fa: the benchmark reads the files once. | No such samples. |
| The collector | Page faults had 60% of its CPU. It fell 2 s behind, which stopped the generator. | ac557fa: pre-touched batches. | No change: the wrong guess. |
| The same | A late collection grew its vector, which made the next one later. | fa1ea2c: at most 4,096 outcomes at once. | 0.44 CPUs instead of 1, and 4% in the kernel. The batches of ac557fa were not measured apart from this. |
| Six generator threads | Lag p99 43 ms at 2,700,000/s. | ceaeecb: eight threads. | Lag p99 0.3 to 1.1 ms, but the three client agents fell 110 and 150 ms behind in two of three runs. |
| Three client agents | The row above. | ebd1ba3: seven generator threads and four agents above 2,250,000/s. | Lag p99 0.4 to 1.0 ms, send to read p99 0.5 to 0.8 ms. |

Not kept: building the client's `Completion` in place. One stalled load had 11% of the generator's samples, but most of them moved
to the next function that waits for the same stores.

The 5 to 20 ms delays before the append are mostly queues, not pauses. Three profiles of 2 to 3 s had no gap over 2.5 ms in the leader's
sequencer, except while `perf` itself took its CPU in an overload. One had a 9 ms pause of five other leader threads at once, with no other task
on their CPUs, which is the host.

Two alternating pairs of 3 s at 2,700,000/s, with a 512 MiB ring, confirmed the layout: p99 was 1.5 and 6.2 ms with four client agents, and 59 and 12 ms
with three agents and eight generator threads.

## Version 0.1.2: the result

**3,000,000/s is missed.** `capacity.toml` with default settings and only the rate changed; 0.1.1 ran for 5 s instead of 10. All runs were verified.
The host was slow and noisy: 0.1.1 missed the limits at 2,000,000/s in every run.

| Offered | Version | Achieved, million/s | p99, ms | Refused, % | Steal, s |
|---|---|---|---|---|---|
| 3,000,000/s | 0.1.2 | 2.57, 2.02, 2.92 | 20, 241, 13 | 14, 32, 2.7 | 0.6, 2.2, 0.9 |
| 2,400,000/s | 0.1.2 | 2.25, 2.28, 2.06 | 21, 25, 25 | 6.1, 5.1, 14 | 1.2, 6.0, 0.8 |
| 2,400,000/s | 0.1.1 | 1.71, 1.69, 1.44 | 709, 15, 14 | 20, 23, 40 | 3.7, 2.3, 0.2 |
| 2,000,000/s | 0.1.2 | 2.00, 1.99, 2.00 | 2.1, 6.9, 13 | 0, 0.35, 0.08 | 3.0, 1.3, 3.0 |
| 2,000,000/s | 0.1.1 | 1.97, 1.98, 1.93 | 16, 19, 21 | 1.3, 1.1, 3.5 | 3.3, 3.2, 3.8 |
| 600,000/s on `disk` | 0.1.2 | 0.60 | 5.3 | 0 | 1.4 |

No rate that was tried met both limits in all three runs. Single runs in faster minutes met the limits at higher rates: 2,400,000/s for 10 s (p99 7.9 ms, before the last two changes), and, with a 512 MiB ring, 2,500,000/s for 5 s
(7.6 ms) and 2,700,000/s for 3 s (1.5 ms).

The limit is the leader's sequencer: in each run above that refused requests at 2,400,000/s or more, read to append had a p99 of 11 to 27 ms.

- **The sockets and the storage allow the rate.** The bare pipeline probe, changed to batch its replies and to write on the leader too, held 3,000,000/s over 64
  connections with a client p99 of 2.1 and 1.5 ms in two runs of 3 s. It has no ledger, sessions, checksums or snapshots.
- **The serial work is ours, and its speed is the host's.** The same library of the leader's sequencer, without sockets or other load, took a median of 209 ns per command,
  and 341 ns half an hour later. The budget is 333 ns. In a saturated cluster it took 340 to 490 ns.
- A loop of independent additions took 1.7 to 2.1 ns per iteration on an idle machine, and 2.9 ns on some CPUs while all others spun, with or without `pause`. So virtual CPUs
  probably share cores at times, contrary to the earlier probe. The guest sees no topology, and cannot avoid it.

About half of the leader's samples are in apply and replies, so moving those to a second thread is the remaining option. It was not built.

The peak, in three alternating pairs of 3 s on `emulated`, in µs. The client's p99 followed the generator's lag in each run, so it decides nothing.

| Pair | Commit p50 | Commit p99 | Client p99 |
|---|---|---|---|
| Without and with ce3bbdc | 61, 60, 69 → 55, 64, 68 | 123, 148, 167 → 110, 129, 133 | 258, 293, 729 → 1,024, 303, 328 |
| 0.1.1 and 0.1.2 | 76, 72, 77 → 61, 69, 63 | 154, 135, 148 → 130, 142, 126 | 1,196, 285, 379 → 655, 387, 1,507 |
