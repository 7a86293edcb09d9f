# The tables of card holds, outcomes and batches

## Problem

Up to 4 billion open holds with arbitrary 128-bit ids, at 48 bytes each, with no unbounded step and at version 2's speed.
Version 2 takes 92 bytes for such an id. A state machine has six capacities, five were in use, and version 3 has three new
kinds of record.

## One capacity

- Sizing outcomes by `max_remembered_ids` and holds by `reserved_time_ordered_holds` would nearly double the memory of an
  upgraded cluster, which could then fail to start in the middle of its upgrade.
- A fixed ratio fits nobody: outcomes follow the peak rate, and holds the average rate and their lifetime.
- One list with a deadline for every record would make each command pay for a tree search and a moved row.
- Chosen: one array of 40-byte rows in pages of 4,096. Holds and batches are a dense list, outcomes are a FIFO queue, and both
  take pages from one pool. The index stores addresses, so a lookup never reads a page table.

An unchanged `cluster.toml` reserves at most 2,000,000 records (95 MB per instance) and 16 more bytes per account.

## 47.7 bytes

| Part | Bytes | How |
|---|---|---|
| Row | 40 | The deadline is in seconds and the account is its 31-bit rank. The row has no index position, so moving it costs a lookup. |
| Index | 7.1 | 9 entries per bucket of 12, where version 2 has 6. Each bucket has four overflow counters, selected by the hash, because every command looks up an absent key. |
| Deadline tree | 0.6 | One leaf per 16 rows. Removing a group's earliest row reads its neighbors until one has the same deadline. |

The reserve of 1/256 makes it 47.9 per usable hold. An outcome fits the row with a 52-bit index and a 37-bit fingerprint.
The hash of a hold covers its account, or one `hold_id` on many accounts would be a chosen collision.

Outcomes leave the queue two per entry, and make the leader append no-ops only after 2 minutes without commands. With a
deadline of their own, each second would begin with 300,000 overdue timers.

## Measurements

`ledger_benchmark --retention-s 2`, in processor nanoseconds per command, alternating the executables. **The machine was busy**
(load average 23 to 49 on 32 threads) and has no hardware counters, so only the large differences mean anything.

| Step | ns |
|---|---|
| Version 2 commands, in release 0.3.0 | 173 to 180 |
| Version 2 commands, with the 40-byte account, in the same runs | 171 to 178 |
| Card commands, first version | 416 to 451 |
| Rows, requests and results copied field by field (kept) | 307 to 368 in the same runs; 284 to 298 at a lower load |
| Prefetching every tag match in all buckets, as a fourth stage (not kept) | 296 to 354; 278 to 301 at the lower load |
| The last two, with the table 99% instead of 80% full | 298 to 353, and 349 to 404 |
| The fourth stage, with 4, 8 and 16 commands per prefetch instead of 32 | 264 to 355, 274 to 313, and 240 to 267 |
| The fourth stage, with 1,000 accounts and holds | 148 to 215 |

In the first version, half of the samples in `apply_command` were on `movdqa` loads of structs that had just been stored field by field,
and on `rep movsl`: `std::bit_cast` and results with a padding array go through the stack. The next guess, that the remaining stalls
were rows displaced from their home bucket, was wrong: covering those gained nothing, and the stalls stayed on lines that had
been prefetched.

With 30 million accounts, 100 million holds and 60 s of ids, in one run each, and for card commands with the fourth stage:

| Commands | ns per command | ns per expiry | Memory | Snapshot | Save and load, in memory |
|---|---|---|---|---|---|
| Card, table 80% full | 585 | 880 | 8.6 GB | 3.0 GB | 12.6 s and 13.1 s |
| Version 2 with time-ordered ids, table full | 271 | 2,014 | 7.2 GB | 2.0 GB | 6.7 s and 12.0 s |

**The goal of version 2's speed is missed, by 1.5 to 2.2 times.** A card command changes the index three times, where version 2
does so once or twice, and a capture touches two accounts. 1,200,000 commands/s leave 833 ns for each. Not tried: a quiet machine, and
passing hashes and index positions from the prefetch and the lookup to the insertion.

## For a single instance and a parallel load

`RowArray::edit_row` is the only write access to accounts, card rows, version 2 holds and id records. A scan that saves
before-images needs a hook there, `PagePool::get_position` for the row's position in the snapshot, and hooks in
`remove_last_row` and `remove_first_row`, since a freed page can be reused. Version 2's deadlines change only in
`DeadlineTree::set_deadline`; its source table, 1 MB, has no accessor and would be copied.

After a load, block n of a table is one page. The account blocks contain `held`, so no block changes another's rows, and the
check that `held` sums up is a weighted sum that any number of threads can compute in parts.

## 24 bytes for time-ordered hold ids

Not built; [packed holds](packed-holds.md) reach that size in another way, and for derived ids too. Message ids stay arbitrary, but a network can choose time-ordered hold ids, and no rule depends on where a hold is
stored, apart from two:

- Capacity would count pages, so `holds_full` would depend on the data.
- Equal deadlines expire by position in the list. With packed pages the order would be by page, and then the list.

A probe packed version 2 holds into 16.5 bytes, in 1 KiB pages per source that are sorted by time and need no hash index. A card
hold adds little to that. `captured` is 0 in nearly all open holds, and needs no column. A packed hold would be immutable except
for one bit: a close sets the bit, and any other change sets it and inserts an ordinary row, as the conversion of a version 2 hold does
today. That is a time offset of 4 bytes, an account of 4, an amount of 3, a deadline offset of 2 and about 1 of page overhead.

The difficulty is that closed holds, which version 3 does not keep, stay in their page. Those 14 bytes fit 24 per open hold only while
pages are 60% full, so a page below that must be merged with its neighbor, which is a bounded step of 2 KiB. Pages can come from the
same pool, counted as 26 records each. A lookup by (account, `hold_id`) also finds that the id is packed for another account, and then
uses the ordinary rows.
