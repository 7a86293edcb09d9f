# Draining overdue timers

## Problem

The ledger expires at most 4 holds per entry, and version 0.1.2 appended no-ops only after a heartbeat interval without any entry. So
400 commands/s were enough to prevent the no-ops, but expired only 1,600 holds/s. Funds stayed held, and new holds were declined.

## Options, by reasoning

- More expiries per entry. An expiry takes 90 to 170 ns, so 1,000 delay one command by more than 100 µs. The rate would still
  depend on the load, and only the ledger would gain.
- The existing burst of 256 no-ops per heartbeat, regardless of load. It is 1,024 expiries in front of some command every 5 ms,
  and drains only 200,000 holds/s.
- Expiring an account's overdue holds when a command names it. It needs a list per account, and is unbounded for a busy one.
- **Chosen:** no-ops that fill the entry rate up to one per 2 µs. Commands count, so at the peak of 300,000/s it adds 200,000/s, and above
  500,000/s none. It changes no result and no format, and serves every state machine.

The leader sees that the work is done only one commit latency later. A fixed rate would append 5,000 no-ops on a 10 ms disk for a
single overdue hold, so the number in flight starts at 8 and doubles with each round trip.

## Measurements

Time from the first expiry until 200,000 holds with one deadline are returned. Three replicas with compact threads and an emulated
disk, on a busy machine, one run each:

| Version | Write latency | Idle | 400 commands/s |
|---|---|---|---|
| 0.1.2 | 20 µs | 1.11 s | 192,004 still held after 6 s |
| Paced | 20 µs | 0.101 s | 0.103 s |
| Paced | 1 ms | 0.110 s | 0.115 s |

With five replicas at 300,000 requests/s on a quiet machine, the same drain took 0.099 s. The clocks place it in one of two seconds of
the run, whose commit p99 was 106 and 121 µs, and p99.9 141 and 266 µs. The seven seconds before had 101 to 108 µs, and 121 to 320 µs.
That is one run, and its p99.99 varied from 158 to 885 µs without any drain, so it shows nothing about p99.99.

## The no-ops and the limit on uncommitted entries

The cluster test failed with `log_full` in 3 of 80 concurrent runs. The first guess was a slow snapshot of its 8 MiB log, but with
32 MiB it still failed in 1 of 100. The drain's no-ops had filled the limit on uncommitted entries, which counts a block for each, so the
next command was refused. They now stop at about a third of that limit, and the unchanged test passed 160 of 160 runs. A
log of the default size has room for 12 times the drain's largest window, and was not affected.

## A log that commits fewer than 500,000 entries/s

The window only grew, to 8,192 entries. On a slower log those were a standing queue, for which clients were refused. It now halves after each round whose delay shows a queue, and then grows by an eighth per round.

| Option | Outcome |
|---|---|
| Append no no-ops during an overload | Clients are refused by then. Kept only as a second limit, because the window would otherwise take its share from throttled clients. |
| Time one entry per round | Rejected on paper. With group commit, an entry takes between one and two writes without any queue, so the threshold would have to allow a whole batch. |
| **The shortest delay of a round,** from the timestamp of the last applied entry | It is one write unless a full batch was waiting. It needs no state outside the pacer. In the unit test's model of a disk, it uses 79% of the capacity at a mean latency of 2.1 writes. |

The base delay is the shortest of the drain. [Long rounds with few no-ops raise it](bugs/overload/jitter-slows-the-expiry.md), or a slower disk or jitter would leave 8 entries per round.
