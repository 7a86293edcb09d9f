# The event server

## Problem

A consumer that wanted results had to download and rerun the ledger: 348 MiB to resume 10 entries behind, and 36 s to the first result at
100 million holds. Every instance of a service received every command, and a statement was a scan of the log.

## Offsets

Two instances must give an event the same offset, also if one starts years later from a snapshot.

| Option | Verdict |
|---|---|
| Count the events of each partition | The counts are not in the replicas' snapshots. Putting them there adds hashing to the voters, and fixes the partition count in the log. |
| Count, and let a new instance copy the counts from a peer | The only instance cannot be replaced, and an archive gives no counts. |
| 1,000 × index + ordinal | Chosen. Kafka clients accept gaps because of compacted topics. Tools that subtract offsets show a meaningless lag, so the server publishes its own. |

A quiet partition's committed offset soon lies below the retained range although nothing was lost. So each block carries each partition's previous end offset,
and the start offset is the one after the last deleted event.

Kafka reports a gap as `OFFSET_OUT_OF_RANGE`, and the default `auto.offset.reset=latest` then skips every retained event without an error. `POLICY_VIOLATION` reaches the
application instead. An offset above the end is normal after a move to an instance that is behind, so it waits, and fails only once the instance has been current for 5 s without reaching it.

## Storage

Events are a function of the log, so they need not be durable before they are served. That takes the disk out of the lag, and allows blocks of 4 MiB in one
sequence of files with one recovery rule. A file for each partition would need a common checkpoint. Values are stored in binary and formatted for each fetch:
JSON with hexadecimal user data is over twice as large, and formatting it on the applying thread would not fit in the 830 ns of a command at 1,200,000 a second.

The instance saves no snapshot of its state, and restarts from the cluster's or an archive's, like any audit. One of its own would pause the stream
for as long as it takes to write, and helps only while the log after it is retained.

The ledger needed no hook. The changes of `posted` and `held` are the difference of two reads of the account around the command, less the entry's expiries. Deriving them from
results fails for a final capture, a forced adjustment and a reversal, whose previous `remaining` is in no result.

## Groups

The coordinator took 300 lines, so an exporter to a real broker was not needed. The difficulty is the move between instances: a survivor without the group's offsets would apply
`auto.offset.reset`, and lose events. Storing offsets in the log would add commands to the voters and need a client certificate. So each instance polls its peers for changes, the later
commit wins, and a commit waits for the reachable peers. Polling needs no further role, since a peer only reads. There is no quorum: after a partition both instances coordinate,
and events are repeated, which a consumer that is at least once already handles.

Half of the runs of the failover test stalled for 45 s. A commit with the old member id was refused just after the new join, and librdkafka then discarded its new id
and joined again, so the group waited for a member that nobody owned. A first join now replaces the member that the same connection had created.

## Libraries

Each connection has a thread, because Kafka answers in order and a fetch or join simply blocks. Boost.Beast parses HTTP on the same connection class, so both ports
have one implementation of TLS, roles, the local user check and limits. libmicrohttpd would have brought GnuTLS, and cpp-httplib its own sockets.
RocksDB is an 11 MB library, and a replica touches and locks all of its code, so the server is a second executable.

## Speed

| Change | Effect by itself, on a loaded host |
|---|---|
| Sort each write of the index, and insert with a hint | 5,000,000 events: 91 to 41 CPU seconds, and 120,000 to 259,000 commands/s. The skip list's search had been over half of all time. |
| Huge pages for the state | Replay of card commands: 0.84 to 0.90 µs of user time per command, to 0.73 to 0.85. The stalls in the prefetcher suggested more. The figures in the docs precede it. |

One thread that read, applied and built blocks handled 660,000 to 930,000 commands/s, against the aim of 1,200,000. The following figures are the applying thread's CPU time per entry,
while it replayed 3 to 4 million entries of `capacity.toml` on a loaded Intel host. Each is the range of two or three alternating runs, so compare within a row.

| Change | Before, ns | After | Kept |
|---|---|---|---|
| Blocks share their partitions' buffers, the writer adds the checksums, and the publisher reads the account table instead of querying it | 1,375 to 1,576 | 1,368 to 1,435 | Yes |
| Frames are not merged into 1 MiB, which copied them and evicted them from the cache; with the next row | 1,119 to 1,446 | 791 to 1,158 | Yes |
| The event's header is stored field by field | 1,375 to 1,502 | 1,137 to 1,162 | No |
| The same, once the checksum cleared the upper vector halves | 676 to 758 | 713 to 751 | |
| All of the above that were kept, with that fix | 1,499 to 1,524 | 676 to 758 | |
| The stream is read and verified [on its own thread](one-stream.md) | 653 to 678 | 549 to 566 | Yes |

The profile showed stalls at 16-byte loads of values that had just been stored, and I took them for failed store forwarding. They were the first SSE instructions after an AVX2 checksum
without `vzeroupper`. So the first row gained little until that was fixed, and the separate stores only moved the stall. A thread for building blocks was not needed.

A group without committed offsets starts in 120 to 170 ms. In librdkafka's debug log, the server's answers up to `OffsetFetch` took 7 ms in all, and the client then waited 100 ms before it sent `ListOffsets`.

## Lookups among 100 million events

`build/release/tests/benchmark/history_benchmark --directory D` stores 100,000,000 events of card purchases, and then times 1,000 random lookups of each kind, without the network.
In one run on an overloaded 32-core virtual machine, the events took 21.9 GiB and the index 5.2 GiB, and it indexed 322,000 commands/s.

| Lookup | Cached, p50 and p99 | After emptying the page cache |
|---|---|---|
| A message or a hold | 0.25 and 6.2 ms | 1.0 and 14 ms |
| The newest 100 events of an account | 2.0 and 12 ms | 7.3 and 81 ms |

## Rates and lag of 0.4.0

Three runs on a 32-core AMD EPYC virtual machine that also ran three replicas and the load generator, with commands of about 290 bytes and the events on a virtual disk:

```sh
scripts/measure_events.py workloads/card-day.toml --directory /var/tmp --rate 306000 --history --consumers 4 --lag
scripts/measure_events.py workloads/capacity.toml --directory /var/tmp --rate 1230000
```

| Measurement | Result |
|---|---|
| 1,200,000 version 2 commands/s, without the history | Keeps up: 503 MB/s, 1.2 to 1.3 cores |
| 300,000 card commands/s, with the history and a group of four | Keeps up: 457,000 events/s, 209 MB/s, 5.6 to 6.0 cores |
| From log time to a Python consumer, in those runs | p50 3.3, 3.4 and 5.2 ms; p99 23 to 28 ms |
| The same with only `--lag`, one run | p50 1.2 ms, p99 5.3 ms, 0.8 cores |
| Each member's share of the bytes | 22 to 28% |
| A new kcat's first event | 40 to 53 ms, in at most 16 MiB. With a new group, 113 to 179 ms, which include a wait of 100 ms inside librdkafka. |

The hypervisor stole 0.04 to 3.5 s of CPU time in each run. On a host where it stole 26 to 94 s, the server fell behind at 770,000 to 940,000 commands/s, and the median lag
was 58 to 178 ms with the history and 8 ms without.
