# Command runs, and the cost of the serial step

## Problem

The targets were 4,000,000 commands/s with the peak's mixed sizes and 6,000,000/s with 64 bytes, over 64 connections and on `emulated`, which is not durable.
The leader's sequencer saturated at 1.7 to 2.2 and 2.2 to 3.3 million (the seconds of one run each).

## Budget

One profile of 1.5 s for each size, on the quiet 32-vCPU AMD EPYC machine, in an overload. The figures are shares of the leader's sequencer, which took about 500
and 360 ns per command. The budgets are 250 and 166 ns.

| Work | Mixed | 64 bytes |
|---|---|---|
| Ledger: commands, prefetch, forgetting | 31% | 32% |
| Ledger: expiry | 7% | 13% |
| Sessions, result hash, reading the ring | 16% | 16% |
| Admission and the copy into the ring | 22% | 20% |
| Replies | 7% | 5% |
| Before-images, during a save | 3% | |

Expiry is an effect of the overload: a refused settle leaves its hold to expire 2 s later. A follower's sequencer has the same work for applying, and verifies in
place of admission and replies, so it is nearly as loaded.

## Roofline

Single threads, in ns per cache line:

| Access | AMD EPYC | Intel Xeon, busy |
|---|---|---|
| Sequential read, write | 3.8, 4.4 | 4.6, 6.0 to 8.8 |
| Through a queue from another core | 1.6 to 3.1 | 4.8 to 8.4 |
| Independent random load in 512 MiB | 9.8 | 7.6 |

A mixed command moves about 6 lines from a queue, 6 into the ring and 3 for its result, and touches 5 at random: about 100 ns, and 70 with 64 bytes. So memory
would allow 10 million per second. The leader had about 1,400 instructions per command. Applying took 180 ns with tables that fit in the
cache, and 212 ns with the benchmark's, on the Xeon.

## Changes

Instructions are per command, from callgrind on a loop of prefetch and apply with the benchmark's mix, or counted in the disassembly where marked.

| Change | Effect by itself |
|---|---|
| Runs: one queue record, session check, deferred reply and reply record for up to 32 consecutive commands of one read | Not measured apart |
| Commands are applied in groups, and a second loop hashes and caches the results | The hash's first load had 40% of the samples in `apply_entry`, waiting for the store buffer. No instruction of the new loop has over 6% |
| Headers are read in the ring, and a session is looked up once. A source's first way is tested first | Together 930 → 773 |
| A run is laid out as entries, and appended with one copy | About 290 before, counted; about half of that after, estimated |
| A follower verifies 2 KiB of a frame in place, and appends that with one copy | Not measured apart |
| A table that every view has released is no longer recorded | Not measured apart |
| `vzeroupper` after the AVX2 checksum, which GCC 12 omits | 197 to 246 → 20 to 27 ns for 320 bytes on the Xeon, in two runs each |
| The generator uses `log` and `pow` instead of `log1p` and `exp`, and fills payloads with one multiplication per word | Together with the row above: `log1p` and `exp` had 22% of its samples on the Xeon, and `pow` has 2% |

The verifier was not changed. Its log reader took 0.3 to 0.4 CPUs and the collector 0.8 to 0.9. The model takes one CPU, and may finish after the run.

A duplicate of an unapplied command is found through the window slot of its run's **last** command. The first one's slot would be wrong: once the mark has passed
it, a later command reuses it while the rest of the run is in flight. For the same reason a group's results have their own buffer, since two commands of one
group can share a slot.

A leader that may hold replies, as in a rolling upgrade, and every embedded state machine apply one command at a time. A held reply needs the result checksum at
its own index.

## Result

**Both targets are missed, and the gain is about 12%.** Three alternating runs on the AMD machine, with `ring_size_mib = 512`, and steps of 1 s: 2, 2.5, 3, 3.5 and 4 million
per second with mixed sizes, and 2.5, 3.25, 4, 5 and 6 with 64 bytes. "Before" is 5607018b. The other column also has that day's unrelated changes. All runs were
verified, without a hot-path allocation. The first pair lost 1 to 8 s per run to the hypervisor.

| Millions per second | Before | After |
|---|---|---|
| Mixed: committed in the last three steps | 1.99, 1.66, 2.13 | 2.04, 2.37, 2.24 |
| Mixed: highest step without a refusal and with p99 under 10 ms | 2, none, 2 | None, 2, 2 |
| 64 bytes: committed in the last three steps | 2.57, 2.82, 3.05 | 2.76, 3.17, 3.24 |
| 64 bytes: highest such step | None, 2.5, none | 2.5, 3.25, 3.25 |
| The peak, p50 / p99 in µs | 120 / 253, 111 / 225, 111 / 238 | 111 / 258, 106 / 226, 95 / 189 |
| The peak on `disk` | 1,270 / 6,193, 725 / 2,900, 643 / 2,294 | 954 / 8,913, 627 / 1,139, 573 / 1,253 |

The ranges overlap. Another machine of the same kind committed 2.5 million with mixed sizes for 6 s, and 4.0 million of 64 bytes for 1 s, in one run each.

In the last three mixed steps, p99 was 22 to 47 ms in two of the three runs after the changes, and 5 to 6 ms in the third. Before, it was 6 to 10 ms in two runs, and 6 to 28 in
the third. In a profiled run with 20 to 26 ms, the wait was between the read and the append. The cause was found [later](executor-thread.md#the-p99-above-the-capacity).

## Not built

- **Batch entries.** After the changes, 53 to 59% of the sequencer is applying, which a batch entry does not shorten unless it also replaces the result cache and the
  result hash. Chaining and completing headers is 4 to 7%.
- **An apply thread.** By those shares it would allow about 4 million per second with mixed sizes and 5.5 with 64 bytes, so it is the [next step](executor-thread.md). Each follower
  would need a third CPU, which this host lacks, and queries, before-images and installs assume one owner of the state.
- **Receiving into the ring, and writing from it.** The copies outside the sequencer take 11 to 19% of a follower's I/O thread and 9% of a peer thread, and
  neither was saturated. The leader's sequencer must copy, because it decides the order.
- **Skipping the card tables' timers while the second is unchanged** would save 20 instructions, and add state that each card command must invalidate.

## `log_full` below the capacity

A save is aborted when the queue of before-images overflows, and begins again with less of the log left. The one run of the table with `log_full` had three such
warnings and three transfers of leadership. The before-images are deduplicated on the heap, whose limit is the size of the tables, so the queue is the part that can
overflow. That the transfers followed from the full log is an inference. Two other runs had 10 and 6 aborts without `log_full`; both were the first on a new virtual
machine, which took twice as long as later ones.

The applying thread now skips the rows in a direct-mapped filter of 1,024 recent ones for each table, in place of only the last row. The three mixed runs had 10, 0 and 3
aborts before, and 1, 0 and 0 after, with no `log_full`. A collecting thread that gets no CPU for long enough still aborts a save.

Commit e6979fec removed the filter for a while, because simulator seed 1800266 failed with it. The filter had only changed that run's timing; the fault was
[in the stream server](bugs/streams/stream-server-sleeps-on-full-socket.md).

## Wrong guesses

- Instructions looked like the limit. About a quarter fewer gave 12%. In the cluster, the ledger's `apply_command` alone takes 80 ns for under 400 instructions, and reading a mixed
  command from the queue and copying it takes about 100 ns, three times the figure of the probe. Virtual CPUs that share cores or lie in different cache
  domains would explain both, but the guest sees neither.
- `log1p` and `exp` took 450 ns per request on the Xeon, and looked like slow library code. Most of that was the missing `vzeroupper`.
- A faster generator writes smaller batches, so runs are short exactly while the generator has spare time. Runs gain little far below the capacity.
