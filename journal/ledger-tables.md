# The ledger's tables

## Problem

The goal was 60 ns per command with 50 million accounts and 100 million holds, with no rehash or cascade. Results and
snapshot bytes may depend neither on the reserved capacity nor on whether the instance was loaded from a snapshot.

## Options, by reasoning only

- Records inside the hash table: one cache miss, but the iteration order depends on the capacity, so a snapshot would
  need a sort. Chosen instead: dense arrays in a deterministic order, and a separate index. The index can then have a
  random key, which protects it from chosen ids.
- Cuckoo hashing can fail to insert, and whether it does depends on the capacity. Tombstones need a rehash. Chosen:
  buckets of one cache line with overflow counters. Probe length is bounded in probability only; the table is half full.
- A timing wheel cascades. One FIFO list per timeout is O(1) only for few distinct timeouts. A heap moves up to log n
  records per removal. Chosen: an 8-ary tournament tree over the dense array, which needs no links and no snapshot bytes.
- Closed holds in the open holds' array would save 24 bytes of memory each. A ring of their own makes forgetting and
  saving sequential, and keeps the open holds in few cache lines.
- Varints against per-block minimum and width: the second has no branch per value. Raw structs would be 24, 40 and 24
  bytes per account, open hold and closed hold.

## Measurements

A scratch loop of prefetch_command, advance_time and apply_command: 50% holds on uniformly random accounts, 50% closes,
forgetting in steady state, huge pages. **The machine was busy** (load average 15 to 27 on 32 virtual CPUs), and the
same binary varied by up to 2 times, so only the large differences mean anything. Nanoseconds per command with 1 million
accounts, 1.8 million holds, up to 10,000 open:

| Step | ns |
|---|---|
| First version, lookahead 16 | 702 to 719 |
| Prefetches really emitted | 232 to 245 |
| Branch-free prefetch stages; index load 1/2 instead of 2/3 (changed together) | 187 to 195 |
| Stages 8 announcements apart, flattened apply, lookahead 24 (changed together) | 156 to 159 |
| The same with lookahead 8, the server's first value | 377 to 387 |
| Tree update that skips the group scan (in cache: 131 to 134 before, 97 to 104 after) | 137 to 161 |
| SSE2 instead of SWAR tag matching; not kept, because it is not portable (in cache: 89 to 98) | 162 to 170 |
| Final code without prefetch_command | 558 to 673 |

The first version gained nothing from prefetching, at any lookahead. `objdump` showed no prefetch instruction at all:
GCC 12 considers a function that only calls `__builtin_prefetch` pure, and deletes the call. An empty `asm volatile`
keeps it. Check the disassembly after adding any prefetch.

With 50 million accounts and 86 million holds, up to 10 million of them open and closed in random order: 284 to 294 ns
(730 without prefetching), 9.3 GB of memory, a snapshot of 1,369 MB saved to memory in 1.0 s and loaded in 7.1 s. Small
snapshots were saved at 0.8 to 1.05 GB/s.

**The 60 ns goal is missed.** About 100 ns remain with every table in cache, spread evenly over the profile. Not tried:
a quiet machine, and passing the prefetch stage's hashes and slots on to apply_command, which computes them again.
