# Repeats at any age, in bounded memory

## Problem

Version 0.1.2 forgot a closed hold after 10 minutes. `hold 7` and `settle 7` for 2,500, repeated after that, took a balance
of 10,000 to 5,000. Deposits had no id: a gateway that restarted from a checkpoint credited 2,000 refunds twice. The same
retention time limited the defaults to 3,300 holds/s.

Bounded memory means forgetting, so the ledger needs a small superset of the forgotten ids, and declines every unknown id in
it. Safety is easy for any such set. The difficulty is to keep new ids out of it when a clock is wrong.

## Options, by reasoning

| Option | Why not |
|---|---|
| Forget the oldest record; one watermark | One id from a clock that is a year ahead stops every gateway for a year. |
| Forget the lowest id; one watermark | Ids from that clock are never the lowest, so they fill the table. It also needs a heap. |
| Decline ids that are ahead of log time | When log time lags after an outage, every gateway is ahead. |
| Estimate the time from the ids of most traffic | At night, one wrong bulk client is most traffic. |
| Intervals of forgotten times | The correct clocks reach the interval of a gateway that is an hour ahead, an hour later. |
| A Bloom filter | It saturates. |
| One watermark per hash of the generator | With 2,000 gateways and 65,536 values, a wrong one stops another with probability 3%. |

The ledger cannot tell one busy gateway that is an hour ahead from a log time that is an hour behind. It must serve the
second, so it will forget ids of a time that the correct clocks have yet to reach. Their ids can then be told apart only by
who generated them. So an id names its **source**, and each source has an exact watermark. Records are forgotten in FIFO
order, which is sequential in memory, and open holds are not in that queue, so they block nothing.

The table of sources is bounded too. Replacing an entry folds its watermark into a shared one. The first design replaced the
lowest entry without consulting log time. But 65,536 ids with random high bits would then raise the shared watermark by
centuries, irreversibly. Log time now decides only which entry may be replaced, and `id_too_new` covers the remaining case.

A source derived from the host would make the table smaller, but a host whose clock was corrected would be below its own
watermark. A random source per process has no such state.

## The mark is in the id

A flag in the request can be lost: an id passes through databases and command lines as a number, and a forgotten id that is
repeated without the flag would be applied again. One bit of the id would misread half of the random ids that programs
already use. So the mark has 24 bits, which no standard UUID has in that position, and which a random id has with
probability 2^-25. That leaves 40 bits for the source. At 300,000 ids/s with nanosecond clocks, two gateways generate the same
id about once in 800 years.

The request has a flag as well, for another purpose: 0.1.2 and version 1 decline a nonzero reserved byte. A client that relies
on the new rules is therefore refused during a rolling upgrade, instead of being served by the old ones. Raising a watermark at
the switch was rejected: a cluster whose log time 0.1.2 had left in the future would decline every id.

## Other decisions

- A repeat of an applied command gets a decline that says so, not `ok`. Released programs rely on `duplicate_hold`, and `ok`
  for a hold that has since expired would claim that funds are held.
- A settle of an unknown hold is not recorded. It has no id of its own, and after `busy` a settle legitimately overtakes its
  hold and is sent again.
- Version 1's ring of closed holds becomes the table of permanent ids, so the switch assigns one variable. Under version 1 a
  record must not keep its account or amount, because a replica that loaded a version 1 snapshot would lack them.
- A hold that was opened under version 1 stays permanent even if its id has the mark: its source was never admitted, so
  forgetting it could raise the shared watermark without bound.
- Deriving both new capacities from `max_holds` would cost 195 bytes per hold instead of 76, and an upgraded node could fail
  its memory budget. They follow `max_holds` only up to the default size.

## Measurements

A scratch loop of `prefetch_commands` (groups of 16), `advance_time` and `apply_command`, with huge pages: 50% holds on uniformly
random accounts, 50% closes, forgetting in steady state. Both versions get the same ids. Each cell has the medians of three runs
of 9 million commands, in ns per command, on a virtual machine with no other load. Its speed still varied by 30%. The six large runs
were concurrent, on separate cores; the others alternated.

| Accounts | Open holds | Remembered | Sources | 0.1.2 | Version 2 |
|---|---|---|---|---|---|
| 1,000 | 1,000 | 20,000 | 16 | 45, 60, 63 | 54, 74, 76 |
| 1 million | 10,000 | 250,000 | 2,000 | 68, 71, 78 | 78, 87, 103 |
| 50 million | 20 million, closed in random order | 2 million | 2,000 | 106, 117, 143 | 112, 112, 121 |

**Version 2 costs about 10 ns per command.** All of it is the source table, as these variants of the second row show:

| Variant | ns | Kept |
|---|---|---|
| No source table, so wrong results | 68, 71, 77 | The bound for any optimization |
| A branch for a match in the first way | 77, 81, 96 | No: within the noise, and mispredicted once the table is full |
| SSE2 matching of the 8 ways | 75, 84, 85 | No: within the noise |
| No prefetch of the set | 79, 84, 86 | No: this loop keeps the table in cache, and a server does not |

The large configuration takes 3,134 MB instead of 3,785 MB, and its snapshot 589 MB instead of 642 MB, although a record now has its
account and amounts: a source is stored as a 2-byte slot, and a deadline relative to its id's time. Saving takes 0.52 s instead of 0.36
to 0.47 s. The second row's snapshot grew from 6.7 to 7.5 MB.

## Deposits without an id

The command line and Python's `Ledger.deposit` sent id 0 by default, so `outcome_unknown` had no safe retry. Requiring an id
would break released scripts. Both now generate one, and the command line prints it before sending, because the process may
be killed while it waits. Ledger version 1 declines such a deposit without recording it, so it is then sent without an id.
