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
about 30 ns. The remainder is instructions and mispredicted branches. Not tried: SSE2 tag matching, reusing the
prefetch's hashes, and a result checksum that does not stall on store forwarding (about 8% of the samples).

## Snapshots

Unchanged. With 1 million accounts and 1.8 million holds the snapshot is 21.9 MB: about 4 bytes per account and 10 per
hold, with the benchmark's sequential ids. It is encoded in 35 to 58 ms. Random 128-bit ids would need 16 bytes each.
