# A card hold in 24 bytes

## Problem

Card holds stay open for days, so a large network has a billion of them. A [card record](card-tables.md) takes 47.7 bytes, which is
48 GB per replica for those holds. `init --peak-rate` also left `max_card_records` at a size for about 3,000 messages per second.

## Options

| Option | Bytes per hold | Why not |
|---|---|---|
| Card records | 47.7 | They remain, for arbitrary ids and for the holds that do not fit a packed row. |
| Pages per source, sorted by time | 16.5 in a probe with version 2 holds | They need time-ordered ids, but gateways derive a hold's id from the network's message. Closed holds stay in their page until it is merged. |
| Fixed rows in 65,536 partitions | 23.9 | Chosen. |

## Design

A row has 160 bits: 77 of the id, 31 of the account's rank, 30 of the amount and 22 of the deadline. The index adds 3.6 bytes and the
deadline tree, with one leaf for 16 rows, 0.3.

- **The partition stores 16 bits of the id.** It is the id's low 16 bits plus a hash of the other bits and the account, which can be
  inverted. A position within a partition has 16 bits, so an index entry takes 3 bytes instead of 5.
- **`derive_id` has 88 bits instead of 128.** A hold's id matters only within its account, and a message's only within its origin
  second. A time-ordered id keeps 52 bits of its time, and the deadline supplies the others.
- **The deadline is stored modulo 2^22 s,** relative to a base that never passes the earliest deadline. A hold of over 48.5 days takes a record.
- **Rows never move,** so the opening or closing of a hold needs the before-images of one row and one list head. The free lists
  are saved, because a row's address decides the order of equal deadlines. No address depends on the reserved capacity.
- **The partition's hash has no key,** because results depend on it. Ids that collide fill one partition and then take records; the index
  within a partition has a keyed hash.

## Costs

- Partitions fill unevenly, so a small table sends holds to the records early. `init` reserves records for 4% of the holds.
- A forced capture must succeed when no record is free. It used to take its hold's record for its outcome, but an outcome does not fit
  20 bytes. The next section has the options.
- A snapshot has every layer that was ever used, so a table with one hold costs a save the scan of 2^20 rows.
- The six capacities of the log's settings entry were taken, and 0.3.0 reads that entry. The last parameter, which was 0, became the
  seventh.
- The benchmark's card model needs the accounts' ranks to predict the order of expiry, so it assumes a ledger without other accounts
  if holds expire.

## Closing a packed hold while no record is free

Commit 3861daef has this design. [Reserves](card-capacity.md) replaced it.

The first version left a *marker* in the hold's row, indexed in the hold's partition. It had two faults. `get_outcome` has only the origin
time and the id, so it answered `unknown_message` for an applied capture, and the id's reuse on another hold was applied. And the
first row of a new batch got `batches_full`. The requirements: no false answer, no second application, and no refused capture or reversal.

| Option | Why not |
|---|---|
| Refuse with `ids_full` | It stops the capture, which may be `id_too_old` before a record is free. |
| Withhold a record per packed hold, as for version 2 holds | That is 72 bytes per hold. With a limit on the withheld records, captures beyond it are refused. |
| Delete the oldest outcome, and move the window past it | If the table filled within one second, the window passes the next capture's own origin time. |
| Only a highest origin time, and no marker | A repeat would capture the hold again if an increment has reopened it. |
| Put the marker into a partition chosen by its id | That partition may be full. Only the hold's own row is certain to be free. |
| Markers in hash chains by message id | Chosen. |

- **The chain's link is in the marker,** so any number of markers costs one 4-byte head per 32 rows, or 0.125 bytes per hold. The link takes 32 of
  the marker's 136 bits, and the origin time 32, which leaves 56 for the id and 15 for the fingerprint. The row's partition checks the hold's key for free.
  Dropping the origin time would give 88 bits of id, but then a raised `id_retention_s` could not renew a marker.
- **`get_outcome` says that it cannot tell.** A marker has no amount or index, and a partial reversal leaves not even a marker, which was a
  false `unknown_message` without packed holds too. One saved value, the highest origin time of such a message, covers both.
- **A batch needs a whole record for 400 days,** and no encoding fits its id, position and totals into a row. So up to 65,536 records are
  kept for batches that open by closing a packed hold. That is a bound and no proof; beyond it the capture must be sent online.

## Checks

Models in C++ and Python predict each result, including the addresses. They have the same author as the rules, so they show that the code
follows the rules, and found neither fault. `FullCardTableTest` states the three requirements directly, and fails if either fix is removed. The
C++ model agreed with the final rules for 400 seeds of 2,000 steps, and the Python one in 16 fault campaigns, 10 of them with 300 records.

Every unit test of the ledger compares saves through before-images with direct ones. `PackedHoldScenario` changes packed rows during a
save in the simulator, and fails if `remove_row` bypasses `edit_row`. The simulator's random runs send no card commands.

`BenchTest.VerifiesCardCommandsUnderFaultsAndOnARunningCluster` aborted once during the first version's development, and its output was not
kept. It then passed 60 runs of that version and 25 of the final one, on a loaded host. The cause is unknown.

## Measurements

[Performance](../docs/reference/performance.md#card-commands-and-open-holds) has the results. These are the details, all from a busy host.

**Memory.** A slot takes 23.95 bytes. In a table of 1,030,000,000, 149 of a billion holds found their partition full. A small table is
worse: 5% of 2,000,000 holds took records in a table of 2,060,000, and 1% of 20,000,000.

**The probe's fourfold p99 at a billion holds was the host, not the size.** The probe of sorted pages had shown 14 to 21 µs for a group of four
commands. It ran again with each group classified by whether it packed a page:

| Design and holds | p99 of all groups, µs | Groups that pack a page | Their median | p99 of the others |
|---|---|---|---|---|
| Sorted pages, 100 million | 5.9 and 6.2 | 3.2% | 5.0 | 3.1 |
| Sorted pages, a billion | 6.2 twice | 3.1% | 5.3 | 3.0 |
| Packed rows, 100 million | 3.9 | | | |
| Packed rows, a billion | 4.5 | | | |

So that design's p99 is the time to pack one page, which does not depend on the size. That the earlier runs were slowed by other work is an
inference; only the absence of the effect was measured. Packed rows have no such step.

**A full index under churn** was the suspect for packed rows, because an erasure moves no entry back. After 60 million commands on 23 million holds, a table that is
97% instead of 80% full took 398 instead of 346 ns per command, and 3.6 instead of 3.0 µs at p99. Nothing was changed.

**Restart.** Of 41 s, about 23 load the snapshot at the disk's 1 GB/s and 18 replay the log. Of the 100 s of processor time, 38% index the
partitions and 23% decode the rows, both in parallel. A save wrote 140 MB/s with a quarter of a core, so it waited for the shared disk.

**Five replicas of 200 million holds** started together in 5.0 s from snapshots in memory. The one run with saves missed its p99.99 by a factor
of 23, with 4.6 s of steal; a run of `peak.toml` with 2.6 s of steal had 5,079 µs. But the requests between saves were nearly clean, and p99
rose by 1.6 times, so the saves probably contribute. Two more runs of 30 s, with 3.3 and 5.4 s of steal, had 5,112 and 5,308 µs. Of their slowest requests'
6.5 ms, 3.3 to 4.0 lay between the read and the append, and the flight recorder named leader pauses of up to 6.8 ms. Two or more replicas saved in every second. Per second, the p99.99 had a
median of about 750 µs. Of the 10 seconds with at most 10 ms of steal on the spinning CPUs, 8 had 206 to 250 µs, and the others 1,155 and 1,663; the two worst seconds had 80 and 140 ms of steal.
A third run, on a host that stole 259 s, had one second without it, at 2,073 µs. So saves alone need not
exceed the target, but they may provoke the steal: a peak with a small state on the same machine had 7 ms of steal per second against 110 to 180. A save rate near the default cannot be
tested on one host: the pacer must finish before the log fills, and 3.6 GB at 32 MiB/s needs over 20 GB of log per replica. That needs five hosts.

**A packed hold is not faster than a record** in a table that fits the caches: 375 against 337 ns per command with a million holds.

## Saves, separated from steal time

Five replicas of 40 million holds ran `card-day.toml` for 14 s on a quiet machine, with a trace of the scheduler. The spinning CPUs had 20 ms of steal time in all.

| Seconds | Processor time of the saves, cores | Commit p50 | Commit p99.99 of each second, µs |
|---|---|---|---|
| 2 without a save | 0 | 75 to 79 | 266, 307 |
| 2 with every background CPU kept busy by a loop | 0.3 | 72 to 74 | 1,786, 340 |
| 10 with saves | 0.3 to 2.7 | 72 to 86 | 214, 303, 428, 212, 218, 278, 214, 393, 750, 379 |

The saves caused no TLB shootdowns: the spinning CPUs had one interprocessor call in those ten seconds. The processes had 8,400 page faults at the start of the saves, with the same result. No thread of the guest took a replica's CPU for 1 ms, and neither
the saves nor busy background CPUs provoked steal time. So saves add about 5 µs to the median, and the seconds of 5 ms were the hypervisor's. The target of 250 µs is still missed in six of these ten seconds, and in both without a save.
Whether 110 GB of guest memory provokes steal time is not known: this run used about 40.

The change of leader was [probably a full log](bugs/overload/refusals-before-a-full-leader-transfers.md).

## A billion holds with the final rules

The ledger's rules and its snapshot changed after the first runs, so `measure_large_state.py` ran again with a billion holds and 100 million accounts. The replica was compact, and had the
priority of the host's other work. Both runs verified all 1,083,010 samples, and had no allocation or page fault on the hot path.

| Commit | Load average during the load | Fill, s | Idle save, s | Start, s | Commands per second | p50 / p99, ms | Save under load, s | Restart, s | Resident after the fill, load and restart, GB |
|---|---|---|---|---|---|---|---|---|---|
| 0c89dde7 | 87 to 91 | 506 | 162 | 29 | 260,145 | 8,668 / 15,023 | 158 | 53 | 32.9, 32.4, 31.8 |
| ebe61e21 | 113 to 167 | 549 | 208 | 59 | 297,972 | 7.7 / 1,060 | 118 | 67 | 32.9, 32.3, 31.8 |

The first run fell 9 s behind the offered 300,000/s. Its flight recorder attributed 10 of 13 stalls to pauses of the leader, which fits a host with three runnable threads per CPU. No run
on a quiet host confirms that cause. The earlier rules had restarted in 62 s at this priority and in 41 s at a high one, and saved in 190 s.
