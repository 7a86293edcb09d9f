# The ledger's time per command

## Problem

The ledger took about 115 ns of the 348 that a saturated sequencer spent on a version 2 command, and before-images took 32 more. A card command took 2.4 times as
long as one of version 2.

## Roofline

Instructions are from callgrind, with 20,000 holds. The processor retires about 9 of them per nanosecond here, and an independent random cache line takes 10 ns.
The two add up, because prefetches overlap only within one short loop.

| Commands | Instructions | Random lines | Lower bound |
|---|---|---|---|
| Version 2 | 557 → 517 | 4.5: the id's bucket, the account's row, half of an account's bucket, of a hold, of its deadline and of a forgotten id's bucket | 45 ns for memory, and 57 for these instructions |
| Card | 2,026 → 1,930, of which SipHash has 220 | About 9: two buckets of outcomes, the account's bucket and row, the hold's buckets and row, its deadline | 90 and 210 ns |

## Changes

`ledger_benchmark --retention-s 2 --no-snapshot --commands 2000000`, in ns of processor time. **The host was busy**, and runs one after the other differed by 50%.
So all variants of a column ran at the same time on one CPU, three times. That raises every figure, and makes only those of one run comparable. Each row includes the ones above it.

| Change | Packed, 1 million holds | Packed, 10 million (`--retention-s 5`, 5 million accounts) | Records | Version 2 |
|---|---|---|---|---|
| 3861daef | 335, 402, 296 | 506, 339, 399 | 305, 272, 281 | |
| [Reserves, and SipHash](card-capacity.md) | 352, 415, 312 | 519, 354, 420 | 331, 296, 296 | 122, 133, 109 |
| No card timers within an idle second; outcomes prefetched 16 at a time | 343, 410, 302 | 504, 343, 415 | 315, 287, 286 | 121, 131, 107 |
| Separate prefetch loops for absent and present keys, a second bucket, and the group of an earliest row | 319, 368, 276 | 457, 309, 338 | 293, 268, 271 | |
| Not kept: the rules compiled once per operation (c3d48f64) | 306, 361, 269 | 442, 308, 338 | | |
| The expiry changes below, and no copy of ids through the stack | 313, 356, 269 | 450, 313, 340 | 293, 263, 270 | 121, 130, 109 |
| Not kept: xor in place of SipHash | 293, 331, 254 | 409, 340, 336 | | |

| ns per expired hold, in a backlog | Before | After |
|---|---|---|
| Version 2: the lookahead may reach the present, instead of 1 ms | 888, 961, 972 | 228, 256, 268 |
| Packed, 10 million: 32 groups instead of 8, before the tree is searched | 408, 404, 419 | 319, 306, 331 |
| The same with 1 million, whose deadlines are rarely equal | 525, 693, 430 | 501, 679, 442 |

## Without effect

- The same expiry change for records: 501 and 420 ns before, 489 and 417 after.
- `-march=x86-64-v3` removed under 1% of the instructions.
- Groups of 64 commands were as fast as groups of 32. Groups of 8 were 41% slower for version 2, and 14% for cards, in one run.

## What stands in the way

**Version 2 gained only 1 to 2%.** In a cluster at 2.9 million commands/s, no source line has 6% of the ledger's samples. The prefetches that wait for memory
have a fifth, and the rest is spread over the rules. Fewer lines would need other tables, whose order is part of released results.

A card command is limited by its instructions, and no step has more than 220. Passing the prefetch's keys and hashes to the rules would save about 100, by a
count of them, and was not built.
