# Independent check

## Problem

The other tests share the product's client, codecs and assumptions. This check was written by a model that wrote none
of the product, from the requirements and docs/ only. The source was read only to find the cause of a failure. The promises
are listed in docs/reference/guarantees.md.

## Method

- **The log is the witness.** A general linearizability search is exponential, and there are 512 concurrent callers.
  Every reply carries its index, so the checker replays the union of all nodes' streams through its own ledger model,
  compares each result at its index, and checks that index order agrees with real time. That is O(n log n).
- **Streams are recorded live**, because the log wraps within seconds. A loss then shows as two entries at one index,
  or as a broken chain. At the end every voter and observer must serve one new entry, whose checksum covers all.
- **The recorder never closes a connection** after a timeout, and queries every replica every 10 ms without waiting.
  Otherwise it would not see a deposed leader's late reply, or a request that is never answered.
- **Load and streams share one process**, so a slow recorder slows the load instead of missing entries. The cost is a
  load of at most 5,000 commands/s. `flatlog bench` verifies its replies at the peak.
- **Durability** uses the `iomap_dio_complete` tracepoint. strace cannot see completions that are read from a ring.
- **Allocations** are counted by hardware breakpoints on glibc's allocator, independently of the product's counter.

## Version 0.4.0: the final code

An independent model tester, which wrote none of the product, checked the code of d31109e0 on one heavily loaded host, with five voters.
**No record had a lost command, a duplicate, a false refusal or a wrong answer.** Runs at six earlier commits, with 270 million more requests, had the same result.

The earlier recorders managed a few thousand commands per second. A new one, outside this repository, records every request and completion of the C++ library
at any rate. Its checker replays the log through a model, and compares each result and each read at its index.

| Campaign | Faults | Requests |
|---|---|---|
| The peak: dedicated threads, TLS, 2,000 sessions, a median of 306,000 commands/s, emulated storage | 8 | 10,277,000 |
| 64 pipelines at a median of 877,000/s, with the executor switching on and off, and fast handover | 8 | 19,544,307 |
| A full card table at 140,000/s, relayed; 2,983,756 answers were `ids_full` | 28 | 5,734,201 |
| Bundles with TLS, under random loss, without UDP, and without datagrams above 1,500 bytes | 22 | 2,006,461 |
| An embedded state machine on `flatlog/table.h`, also beside nodes with two instances, with sites, TLS and fast handover; 10,509 reads of 64 KiB | 55 | 992,744 |
| 24 power losses of one to five disks, on ext4 and XFS, with the ledger and the embedded state machine | 48 | 748,282 |
| Two event servers and a consumer group, once with TLS and once with a full table: 483,743 events, and 25 power losses of the servers' disks | 46, and 29 of the servers | 419,150 |
| Faults while nodes switch between 0.3.0 and this version, then a rolling upgrade and more faults; medians of 17,000 and 40,000/s | 40 | 3,271,177 |
| `campaign.py` with the C library and the archiver, and with an upgrade | 60 | 228,318 |
| **Total of one command** | **315** | **43,221,640** |

Separate runs on the same code passed with the embedded state machine always on the executor (43 faults), and under AddressSanitizer. Two further campaigns last passed at
ebe61e21: that state machine at 850,000/s, and one-way partitions through a software router. ThreadSanitizer reported nothing for the executor at 19d0a8a5.

The promises checked are these rows of [the guarantees](../docs/reference/guarantees.md#promises): durability, one order, linearizability, at most once, send order, typed refusals,
datagrams, client outcomes, ledger results, streams, repair, a log write error, no hot-path allocation, versions, log time, archive and upgrade. From the guides: events arrive at least once,
in order, equal on both servers and equal to the replies; and a save sees one state. A disk must also return undamaged from a power loss.

### The checks can fail

| Seeded defect | Result |
|---|---|
| 24 corruptions of a record, 6 of the events, and 3 of the statuses | Each triggered its rule. |
| 12 violations of the embedding rules | `check_state_machine` reported each. An untracked write also failed on real processes. |
| A server without `RWF_DSYNC` | The replicas returned damaged from the first power loss, and the cluster stopped. |
| `apply_unrecorded_message`, `skip_deduplication` | The reader's result check, and a `CHECK` of the server, failed the run. |
| `read_without_quorum` | Only `campaign.py` found it. Its recorder also queries deposed leaders. |
| `omit_before_image` | **Not found** in three runs. It affects only the sessions' results. `BeforeImageTest`, which compares state checksums under load, finds it. |

### Faults found

- **The library refused a query of a session that had been idle for 205 ms,** in 45% of the trials at the longest request interval. Reading 62bbcbd7 showed it, and a9c93b67 fixed it.
- **A group lost up to 1,598 events with librdkafka's `consume()`,** in 4 of 4 runs, and never with `poll()`. At a rebalance, the client's own position was beyond the last message that it had
  returned, and it committed that. So the fault is the client's, and [the guide](../docs/guide/events.md#delivery) warns of it. librdkafka's mock broker did not reproduce it.
- **`nemesis.py` repeated `admin checksum` until it passed,** which could have hidden a torn view. A difference now fails the run.
- The documents still said that a submit sends at once, after an event loop had begun to space its batches.

Not counted as faults: on the saturated host, the router campaign had outages of up to 10 s while the nodes logged repeated pauses or answered no status request. With CPU priority it had none in four runs.
One run with a log of 8 MiB is void, because the recorder's reader fell behind the retained entries.

Not checked: latency and the overload's bounds, page faults, separate hosts, wrong clocks, the Go and Java clients, long query results through other libraries than C++, and the history's HTTP API.
The model of the new checker has no batches and accepts most `ids_full`; only `campaign.py` checks those. Backups and `recover` were recorded once, at 19d0a8a5.

## Version 0.4.0: upgrade, full logs, pipelines, cards and events

An independent model tester, which wrote none of the product, ran these on one heavily loaded host, at 59cb81de, 02426962 and
42fa2666. No record had a lost command, a duplicate, a false refusal or a wrong answer. The rows other than `campaign.py` used one-off programs.

| Campaign | Runs | Faults | Requests |
|---|---|---|---|
| Mixed with 0.3.0, with 109 returns to it; logs of 4 to 6 MiB, rings of 1 to 8 MiB | 20 | 286 | 15,203,867 |
| The same sizes without 0.3.0; 21 runs make saves fail until the logs fill | 28 | 530 | 23,615,658 |
| Pipelined C, Python, Go and Java clients under leader failures; two runs with dedicated threads | 5 | 89 | 17,286,931 |
| Card messages with packed holds and full tables, `ledger load` killed 126 times, two event servers killed 42 times, a consumer group, and subscriptions from a time through the archive | 6 | 67 | 980,400 and 375,000 rows |
| Outages of all hosts and restores, with wall clocks up to 40 days later or earlier each time | 6 | 84 | 84,900 |
| `campaign.py`: upgrade, `drain`, `replace`, `revoke` and `switch-site` | 6 | 68 | 233,219 |

A repeat at ff422ab7 had the same result in 23 runs with 487 faults and 28,109,097 requests, without the shifted clocks. It showed the outage
below twice. Further runs at db94bb8b passed with 1 to 4 voters, and with event servers that followed an upgrade without an archive.

- **Pipelines** send deposits of 1 without an id, so the ledger hides no duplicate, and each balance is the command's rank in a subscriber's copy of the log.
- **Events** must equal the replies, add up to the listing, and be identical on both instances, in the history and in the group.
- **Full logs** come from an `RLIMIT_FSIZE` between the sizes of a segment and a snapshot. Slow saves alone only caused `log_full`.
- **The checkers can fail.** Records with a false refusal, a missing or repeated entry, a stale read, a repeated post or a missing event each triggered their rule.

### Faults found

- **A full follower stopped commits under a leader of 0.3.0,** 12 times, each with two of five voters down. That leader sends no
  [result notice](snapshot-confirmation.md), which the design accepted, but the user documents did not say so. Starting a voter always ended it, as did
  upgrading the running ones (2 of 2). A transfer never did, and a restart of the leader in 4 of 7 tries. Publishing without confirmation would end
  it too, but an upgrade is when a divergence is most likely, so it stays as a known issue.
- **`flatlog stalls` reported a leader change when only the quorum had returned** (fixed in d92ecdc6).

Not faults: libfaketime makes an absolute `timerfd_settime` fail also for the monotonic clock, which aborted a node in two further runs.
Not checked: separate hosts, power loss, embedded state machines, event servers with TLS, and latency.

## Results at 64783f3

A model that wrote none of the product repeated the check. No record had a violation. Half of the runs in each row use
TLS. All rows but the first include the C library and the archiver. The sections after this one are earlier checks.

| Campaign | Runs | Acknowledged commands | Reads |
|---|---|---|---|
| One host, compact threads, 46 faults of all 23 kinds | 8 | 798,337 | 100,983 |
| The same with `--product-clients` | 8 | 924,640 | 117,530 |
| `--overload`, 23 faults | 2 | 150,484 | 18,833 |
| The same on tmpfs with writes of 20 µs, and `max_in_flight_kib = 16` | 2 | 129,860 | 15,931 |
| Dedicated threads, 12 faults, an MTU of 1,500, and nftables dropping 5% of all packets | 2 | 590,037 | 77,447 |
| Rolling upgrade from 0.1.2: compact and then 8 faults, `--overload` and then 5 | 8 + 2 | 598,544 | 66,934 |
| Five machines, a log of 96 MiB, 1% and 5% loss: power loss of the leader, of two and twice of all; three partitions, two of them one-way; a paused leader, a wiped disk and an old one | 2 | 1,059,633 | 154,383 |
| Five machines, default sizes, 2% loss: five power losses of all, eight partitions, ten kills or pauses of the leader | 2 | 1,037,742 | 152,612 |

The machines had 8 cores, dedicated threads, an MTU of 1,500, 2% duplication, 2% to 5% reordering, and round trips of at
least 2 ms. Their plaintext clusters had `write_depth = 3`.

| Other check | Result |
|---|---|
| The C library, on one host | None of 163,219 refused requests is in the log; the submit itself refused 34,045 of them. Each of 552,092 results equals the model's. |
| The archiver, killed at random | Its files equal the log, and each of 50 gaps has its file. No fault within the bound made it exit. |
| Sync before reply: io_uring with dedicated threads and `write_depth` 0 and 3, AIO with 3, blocking, and `--split-writes` | Each of 14,931 first replies followed at least 3 syncs, by at least 17 µs. |
| Hot threads: four traces of 8 s at the peak, with and without TLS and a slow follower, and one that alternates 300,000 and 1,300,000 commands/s | 0 allocations and page faults, and 0 blocking switches except on `disk-log`, which had up to 41. |
| The followers' layout above 1,000,000 entries/s: `flatlog bench` on `emulated` at those two rates, with two kills, two pauses, a partition and a transfer | Verified with and without TLS, 17.8 million commands each. All misses were `queue_full`. Each run counted 9 blocking switches, probably the pauses. |
| `fault-leader-kill`, and `fault-client-flood` with TLS, on `disk` | Verified, with no miss. |
| Five machines, 5% loss, 2,000 commands/s for 30 s, with and without TLS | No election and no miss. The previous check had two elections at that loss. |
| Five machines, 10,000 commands/s, a power loss of all | Both benchmarks verified. |
| A flooding connection beside 128 TCP clients, compact and dedicated | Read at 81.4 and 81.9 MB/s; alone, at 814 and 2,131. |
| Default deposit ids | 20 Python deposits with an unknown outcome, each retried with its error's id, were credited once. |
| `test_operations.py`: the command line's deposit id, archive gaps, a rollback of all disks, unmounted volumes | All 9 cases pass. |

### Additions

The recorder's own client cannot test what the library reports. The C library now runs in the recorder's process, and the
checker finds each command's entry by its random user data, so the existing rules apply. Its timeouts of 3 and 100 ms end
during outages, where a refusal must differ from an unknown outcome. A first version polled only after a whole burst, and
met the library's overload limit once in a run; it now polls within the burst. The first gap rule rejected two adjacent
gaps, which correctly leave two files for one range.

45 mutated records each trigger their rule. At 4dd8e92, before these features, the 8 cases of `test_operations.py` that
were tried all fail, and a flood beside 32 clients of a compact leader is read at 313 MB/s.

Of the existing tests that changed after 4dd8e92, none is weaker. `LogWriterTest` expects the new depth of 3 and still
offers one write more, a replication scenario runs 40 seeds that include the old 8, a sizing test follows a signature,
and `delay_old_read` still plants only a stale read.

### Faults found

None lost a command or gave a wrong answer. Only the first changed the code.

15. **`archive` exited if no replica answered at its start**, although it should wait through outages (2109a63).
16. **The documents overstated the limit on a flood.** Beside 32 TCP clients, a dedicated leader read one at 1,414 to
    2,255 MB/s, because each client agent counts only its own connections. They now say so, and `trace_pacing.py` has 128.
17. **`transfer-leadership` can stop retrying early.** At 1% loss, 2 of 10 timed out after 10 s. In one, a third replica
    won the election. The other made only two attempts; the loop also ends if a poll shows no serving leader, which is the
    likely cause.
18. **A lagging follower blamed its wall clock.** At 5% loss it warned for 3 s that its clock was 8 s ahead of log time.
    An anchor is as late as the notice that carried it, which probably waited behind entries. Log time did not drift.
19. **Catch-up is slow under heavy loss.** At 5% loss and about 2,500 commands/s, a rebuilt follower stayed 20,000 to
    40,000 entries behind. When two others lost power, commits stopped for about 8 s, until it had caught up.

## Can it fail?

At the first check, 27 mutated records each triggered their rule. Real servers were also built with the simulator's deliberate bugs:

| Bug | Result |
|---|---|
| `skip_deduplication` | `applied_twice` |
| Unverified votes and acknowledgements counted, and the marker ignored | `real_time_order` among the violations |
| `skip_log_comparison` | A replica exits, which fails the run |
| `durable_before_sync` | `trace_durability.py`: 2,154 of 3,000 replies preceded the third sync |
| `read_without_quorum` | **Passed** a run of 10 faults. A partitioned leader steps down before its successor serves, and a paused one soon learns the new term. The fault `isolate_paused_leader` combines both, and gives `stale_read`. |

## Faults found by the first check

1. **A hot thread allocated with TLS**, in 5 of 5 TLS runs. A thread's first OpenSSL call registers it in a global
   list, which is reallocated on the heap at some sizes. Hot threads now register before they poll.
2. **No TLS cluster could form** after a3f0810. It moved peer sockets to high descriptor numbers, but `TlsStream` kept
   the old number, and read and wrote whichever socket reused it. The stream now refers to the descriptor's owner.
   The unit tests had completed peer handshakes without then sending bytes.
3. **Stopped nodes lost their ports**, in 13 of 16 runs at 7989ea6, on hosts whose ephemeral range starts at 16384.
   `--base-port 0` assumed 32768, so outgoing connections took the ports. It now reads the range. One of the next 32
   runs then found its ports in use at the start, probably by the concurrent run. The campaign now reserves its range.

## Results of the first check

One host, 12 faults per run, half of the runs with TLS. No run had a violation. All busy reasons but
`change_in_progress` occurred.

| Build | Runs | Acknowledged commands | Reads |
|---|---|---|---|
| After fix 1 | 24 | 411,404 | 48,709 |
| After fix 2 | 30 | 645,419 | 74,961 |
| 093925a | 18 | 301,829 | 33,589 |
| 9751c13, 42 faults per run | 48 | 4,232,229 | 488,720 |

Five server machines and two client machines of 2 cores, 2,500 commands/s per cluster, 220 s of faults: power loss of
the leader, of two, and three times of all five (once with capped disks, once 15 s after a replacement); four
partitions, two of them one-way; a leader's disk at 20 IOPS; 10 ms of delay with 1% loss; a replaced leader machine.

| Build | Transport, log | Acknowledged commands | Reads | Median refusal | Result |
|---|---|---|---|---|---|
| 97e65c9 | Plaintext, default | 485,089 | 68,351 | 3.9 ms | No violation |
| 97e65c9 | TLS, 32 MiB | 490,514 | 67,884 | 4.9 ms | No violation |
| 093925a | Plaintext, 32 MiB | 508,525 | 71,103 | 3.7 ms | No violation |
| 093925a | TLS, default | | | | **No verdict.** The five state checksums were equal, but the recorder ran out of memory. |
| 7989ea6 | Plaintext, 32 MiB | 668,798 | 93,679 | 3.6 ms | No violation |
| 7989ea6 | TLS, default | 632,543 | 87,064 | 3.9 ms | No violation |
| 9751c13 | Plaintext, 32 MiB | 440,989 | 62,191 | 3.5 ms | No violation |
| 9751c13 | TLS, default | 408,284 | 55,075 | 6.2 ms | No violation |

The recorder repeated its final read of all logs after each 10 s timeout, which is the likely cause. It now reads them
once, and the later runs gave a verdict. The shortest round trip between the machines was 2 to 3 ms.

| Trace | Result |
|---|---|
| Sync before reply: `aio`, `io_uring`, `blocking` | Each of 3 × 3,000 replies arrived after at least 3 synchronous writes had completed. The smallest margin was 116 µs. Repeated at 9751c13 on another machine: the same, with 227 µs. |
| Hot threads at 300,000 commands/s: 5 s in plaintext with 2,000 sessions, 4 s with TLS and 500 | 0 allocations, page faults and blocking switches on all 15 threads. The other threads had 374, 1,005 and 46,151 in plaintext. The plaintext run passed again at 9751c13. |

## After the second round of speed work

That round added a TLS record layer, connections that move between threads, overload refusals, overlapping writes and
a new way for observers to forward. The campaign reached few of them, so 0d2e4af extended it:

- **Overload.** The recorder cannot account for another client's commands, or read the stream at the peak rate. So
  the load is a flood of queries, which leave no entries. A session that pipelines 64 commands without retries makes
  `send_order` and `refused_but_applied` meaningful when a part of a burst is refused.
- **Moves.** To confirm that they happen, the epoll sets in `/proc/PID/fdinfo` were sampled during four runs: 138 of
  the recorder's sockets changed their set more than once.
- **Upgrade.** 0.1.0 creates the cluster. After each node's upgrade, a node of each version leads in turn.
- **Durability.** The trace has four callers. With one, two writes could never overlap.

### Faults found

None broke a guarantee.

4. **The README's example failed when pasted** (fixed in ba06709). `status --wait-ms` ran before `cluster` had written
   `cluster.toml`; started together with `init`, it did so in 13 of 20 tries. It now waits for the file, which `init`
   renames into place.
5. **`bench --config` failed with `accounts_full`** in 1 of 2 runs (66c29b9). It sized the run from a status that was
   up to 5 ms old and lacked its own lock account. It now waits for a status that includes the lease.
6. **`--set max_accounts` overrode a later `--set ledger.max_accounts`** (9297099), because the keys were applied in
   alphabetical order. The test for fault 5 showed it. An older benchmark test had run with the wrong table size.
7. **Seeds 10014883 and 10020815 exceeded the simulator's CPU limit** on a slow machine (e9e72c3). The harness scanned
   every refused command after each event while it waited for a new commit. They took 17 s on a fast machine, and now
   take 1.2 s with byte-identical logs. The limit is unchanged.

### Results at 66c29b9

No run had a violation, and the checker still rejects all 27 mutated records. Half of the runs in each row use TLS.

| One host | Runs | Acknowledged commands | Reads | `queue_full` |
|---|---|---|---|---|
| All 21 kinds of fault | 32 | 1,549,604 | 162,171 | 10,422 |
| `--overload`, 10 faults, `write_depth = 2` on the disk | 4 | 132,729 | 14,388 | 5,533 |
| `--overload`, 10 faults, the default `write_depth` on tmpfs | 4 | 121,613 | 13,277 | 947 |
| Rolling upgrade from 4f95ae0, then 5 faults | 4 | 185,742 | 18,776 | 604 |

The same rows passed at ba06709, with 32, 2, 2 and 4 runs.

Each cluster below had five server machines, and a chain of two observers on the recorder's machine. The TLS servers
had 8 cores, dedicated threads and the default log. The plaintext servers had 2 cores, a 32 MiB log and
`write_depth = 2`. The faults were a power loss of the leader, of two, and twice of all five; two partitions, one of
them one-way; a leader's disk at 10 IOPS; 10 ms of delay; and a replaced leader machine. A fault or a requested transfer
explains every change of leader. Both TLS clusters elected their first leader in term 2.

| Build | Transport | Acknowledged commands | Reads | Median refusal | Result |
|---|---|---|---|---|---|
| ba06709 | TLS | 870,726 | 85,760 | 5.0 ms | No violation |
| ba06709 | Plaintext | 883,728 | 86,834 | 5.1 ms | No violation |
| 66c29b9 | TLS | 783,044 | 74,238 | 11.0 ms | No violation |
| 66c29b9 | Plaintext | 891,851 | 88,004 | 5.0 ms | No violation |

| Other check | Result |
|---|---|
| Simulator, seeds 10,000,000 to 10,202,999 | None failed. At ba06709, two did: fault 7. |
| `workloads/overload.toml`, plaintext and TLS | Both verified. Of 14,492,028 requests, 1,871,200 and 3,556,723 got `queue_full`. No other miss and no election. |
| Sync before reply: three back ends, `write_depth` 0 and 2 | Each of 6 × 3,000 replies followed at least 3 syncs. The smallest margin was 81 µs. |
| Hot threads at the peak for 5 s, plaintext and TLS, 2,000 sessions | 0 allocations, page faults and blocking switches on all 15 threads. |
| A fresh clone, an ordinary user, 2 cores, packages installed beforehand | `scripts/demo.sh`, the README's cluster, the lost-disk procedure and `scripts/test.sh` passed. |

## Version 0.1.2

Another model that wrote none of the product repeated the check. `src/` was that of e72c8f5. The new mechanisms were
leaders that accept requests before their first commit, pre-votes on a closed connection, log writes in parts, io_uring
task-run flags, and peer agents on a follower's `disk-log` thread. The additions aim at them:

- **`fail_new_leader`** slows all disks, so that the first commit takes 20 to 150 ms, and kills or pauses the new leader.
- **`kill_during_catch_up`** makes the majority depend on two followers that write a backlog, and kills them or all five.
  Adding these two changed the faults that the short test's seeds draw, which was a mistake. 740325b restored them.
- **`trace_durability.py --split-writes`.** With all followers running, no reply waits for a write in parts, so the old
  trace could not see a missing sync. Pairs of followers are now paused in turn. A build without the final `fdatasync`
  fails: 138 (io_uring) and 45 (AIO) of 3,000 replies preceded the third sync.
- **`trace_hot_path.py`** counted `disk-log` among the other threads, and so never checked it.

No run had a violation, and the checker rejects all 27 mutated records. Half of the runs in each row use TLS.

| One host | Runs | Faults | Acknowledged commands | Reads |
|---|---|---|---|---|
| All 23 kinds, compact threads | 16 | 736 | 1,453,614 | 147,511 |
| The two new kinds, parts of 8 KiB; half with AIO and `write_depth = 2` | 12 | 360 | 519,789 | 56,279 |
| `--overload`, dedicated threads: all kinds, and the two new ones | 2 + 2 | 86 | 287,852 | 30,030 |
| `--overload`, the two new kinds and `pause`, a ring of 16 MiB; bpftrace counted 11,378 socket reads on `disk-log` | 2 | 40 | 126,314 | 12,983 |
| Rolling upgrade from 0.1.1: compact, and with `--overload` | 6 + 2 | 60 | 376,831 | 37,770 |

On separate machines, replicas 2 and 4 of the shared hosts had 60 ms added to each write, and parts of 8 KiB. After each
power loss, a script checked the body checksum of the last batch on disk. The first round caught only 2 torn batches,
so the second capped the disks at 100 to 500 IOPS for the second before each loss. In 9 of the 35 losses the markers
were kept, so that a marker ahead of the disk would show: no replica started as damaged, except one that was wiped.

| Cluster | Power losses (of all five) | Torn batches | Acknowledged commands | Reads |
|---|---|---|---|---|
| Five machines of 8 cores, TLS, dedicated threads, default sizes; also three partitions, two of them one-way, 10 ms of delay with 1% loss, a leader's disk at 10 IOPS and a wiped leader | 6 (3) | | 686,518 | 67,930 |
| 2 + 2 + 1 replicas on three machines, plaintext; the same partitions in round 1 | 7 (3), 7 (5) | 0, 8 | 833,821 | 89,906 |
| Five replicas on one machine, TLS, `write_depth = 2` | 8 (8), 7 (7) | 2, 9 | 653,781 | 65,471 |

| Other check | Result |
|---|---|
| Sync before reply: three back ends, `write_depth` 0 and 2, with and without `--split-writes` | Each of 12 × 3,000 replies followed at least 3 syncs, by at least 59 µs. For 261, the third ended a write in parts. |
| Hot threads at the peak for 5 s: plaintext, and TLS with a lagging follower | 0 allocations and page faults on all 20 threads, and 0 blocking switches on the 15 other than `disk-log`. |
| `ss -K` on the leader's connections to 1 to 4 followers, under the recorder, at afebf97 | 297 resets in 120 rounds, no election and no violation. |
| Delay of `not_leader` | At most 1.7 ms with two of five replicas, and 3.7 ms after a leader kill. With writes of 150 or 300 ms, a new leader held requests for up to 101 ms. |
| `flatlog bench` on `disk`: `fault-leader-kill`, `fault-follower-pause` and `overload` | All verified. The first two had no miss. Of 14,492,028 requests in the third, 2,245,380 got `queue_full`. |
| Simulator, seeds 20,000,000 to 20,049,999 | None failed. |
| The code against liburing 2.3 and the kernel's source | `io_uring_peek_cqe` enters the kernel on `IORING_SQ_TASKRUN`. An AIO sync has the zero fields that the kernel requires, and an io_uring sync of length 0 covers the file. A short or failed part fails the whole write. |
| A fresh clone, as root, packages installed beforehand | The README's cluster and `scripts/test.sh` passed. So did the runbook's rolling restart, full table, lost disk, member replacement, bare majority and restore, with TLS. `scripts/demo.sh` verified both times. It had no miss on an idle machine. At 7d56e5a, with other jobs allowed on the machine, it had 8 elections and 987,496 typed refusals; contention is the likely cause, but was not traced. |

### Faults found

Both were in docs/guarantees.md.

8. **It omitted that a new leader holds requests** for up to one election timeout.
9. **It said that no hot thread blocks, but `disk-log` does**, 0 to 63 times per replica in 5 s. In a trace of 6 s, 111
   of 134 switches were in a sync that ran on the submitting thread, and 23 in the preemption guard's
   `sched_setaffinity`. 119 lasted under 1 ms, and 6 lasted 4 to 8 ms. docs/architecture.md already had the exception.

## Version 0.2.0: operator and payment mistakes

A model that wrote none of the recovery and ledger changes followed docs/ on real processes: one host, compact threads,
logs of 6 MiB. A deleted marker stood for a reboot, and a renamed directory for an unmounted volume. After each mistake,
a linearizable read had to return the sum of the acknowledged deposits, or no answer.

| Tried | Result |
|---|---|
| Data, snapshot or both volumes missing on 3 to 5 of 5, with and without a reboot; a changed key | No answer, and then everything |
| Directories that are swapped, stale, crossed or from another cluster | Refused or damaged; everything once they are back |
| 83 random rounds: one old or empty directory, killed during its repair, while a majority loses volumes | No loss, and equal state checksums |
| A host move and back; 1 to 3 voters with old disks; 3 to 1 to 3 with the removed members running; all founders replaced | The right balance, or no answer |
| Lower capacities, segment keys, cluster id and state machine; deleted tables; swapped ports; a replica run as an observer | Refused or no answer; no loss |
| `format` or `restore` on a member that lost its disk | Counts as an old disk; no loss |
| A full snapshot volume, with restarts and a reboot | `busy` after 10,557 deposits; continued once space was free |
| `EIO` on a segment, a snapshot and the metadata; a volatile overlay; a 150 ms link; revocation; slow metrics clients | As documented |
| `backup`, `archive --allow-gap`, `recover` and `restore`: repeated, mixed, from an observer, with a deposed leader's uncommitted entries | The right balance, or a refusal; ids stayed duplicates |
| 12,000 commands, 3 in 4 drawn from earlier ones, with 4 remembered ids, 6 clocks from 1970 to 2262, and 4 reboots | None applied twice; the exact balance |
| Contradicting fields; 2,000 repeated deposits; 200,000 holds that expire together under a light load | Declined; credited once; returned in 0.18 s |
| libfaketime: 3 of 5 clocks 3 hours ahead, and all a year ahead or behind | A 1-hour hold stayed open. Each reboot with clocks ahead added 600 s. |
| An embedded limit changed with and without a version | The total stayed 2,400, or there was no answer |
| Downgrade to 0.1.2 after 1, 2 and 3 of 3 upgrades | Works until the last; then 0.1.2 exits, and 0.2.0 has everything |
| Rolling upgrade from 0.1.2 at 10,000 commands/s: compact, compact with TLS, dedicated | The 0.2.0 benchmark verified, as did the 0.1.2 Python client, `tail` and `archive` |

### Faults found

- **Deleted files were lost at the next restart.** With the snapshots of three running replicas deleted, as an operator
  might do on a full disk, they kept saving to the unlinked files and recycled their logs. Nothing was reported, and
  after a restart all were damaged for good. Exiting on detection would destroy the last copies. A new snapshot would
  not cover a diverged node. So a node copies a snapshot back from its descriptor. It cannot do that for a segment
  without stopping the log writer, so it reports those, and a rolling restart repairs them. With every directory of all
  three deleted, that kept 70,000 of 70,000 deposits. The node still acknowledged new commands, so its log now counts as
  full, which reuses the leadership transfer and the refusal without a majority. Reporting a stalled disk would refuse
  nothing, and freezing the durable index would block the rejoin rounds of the rolling restart. A minority with deleted
  files still acknowledges, but every quorum then includes an intact disk. Commands between the deletion and the next
  check, a second or one snapshot later, are still acknowledged; a check per write would add a path lookup to each commit.
- **`flatlog cluster` served an empty ledger under the same cluster id**, if its first run after `format`, `restore` or
  `recover` lacked the volumes. Only `cluster` itself had recorded that the cluster existed. Now all four do.
- **`backup` and `recover` claimed "the best log of nodes 1, 2, 3"** although 1 and 2 lacked their snapshot volume and
  had sent nothing. The result lacked 50 acknowledged deposits. A warning left the exit status at 0, so they now
  fail unless `--lost-replicas` names each such replica. A flag without ids would be in every run of the lost-site
  procedure, and so hide the same mistake.
- **`restore --replica` with a different `--to` on each host formed a cluster** from one of the states, not necessarily
  the newest. Each has its own range of indexes, so the others looked like lagging replicas. The ranges cannot identify
  a state, because they may overlap, and each host has its own `cluster.toml`. The directory now records its restored
  state, and each peer frame has a hash of it. The Hello and the append request cannot grow, so the hash has the header's
  last 16 bits, and misses one mistake in 65,535. A replica that was rebuilt from its peers has no record, and accepts any.

### Left as it is

- A marker from before the directory ran under another `marker_directory` makes it damaged. Trusting the higher metadata
  sequence number would also accept a stale volume over a directory that was rebuilt. The runbook has the remedy.
- A node whose log has not wrapped serves without its snapshot volume, and saves snapshots below the mount point.

## Version 0.2.0: datagrams and takeover

A model that wrote none of the product repeated the check. The new mechanisms were datagrams from clients and between
peers, agents that other threads take over, ledger ids, versions and monotonic log time.

### Additions

- **A datagram client from docs/datagram-protocol.md alone.** Python's `ssl` has no exporter, so it is computed from the
  key log. That keeps the check independent of the C++ library, and tests the specified key schedule.
- **Faults inside the client.** It loses, duplicates and delays packets by up to 500 ms, which outlasts an election, and
  abandons attempts. Loss in the network would hide the replies that matter. Here a "lost" reply is still recorded, and
  must be as true as the one that the caller took.
- **Rules.** `early_discard`, `invalid_packet` (size, tag, a repeated nonce), `log_time_drift`, and `id_applied_twice`,
  which uses no model, because the ledger's author also wrote the model of version 2.

34 mutated records each trigger their rule. Real servers with the simulator's bugs fail in one run of 10 faults:
`append_repeated_datagram` and `skip_request_ordering` with `refused_but_applied` and `send_order`, and
`refuse_repeat_without_lookup` with `refused_but_applied`.

### Faults found

None lost a command or gave a wrong answer.

10. **One stalled worker blocked the others** (74d85aa). In 2 of 17 traces on an idle host, `hot-client` threads slept,
    once 5 of 6 together. Call graphs of `sched_switch` showed `epoll_wait` in `__mutex_lock`. A worker checks another's
    poller before a takeover, and a timeout of 0 does not avoid the mutex that the stalled owner holds. A second caller
    now finds no input. Taking the agent's lock for the check would also have ended the takeover of replies. The first
    test, with three threads on one CPU, passed without the fix; it needs two CPUs, so that a thread spins on the mutex.
11. **Peer datagrams were worse than TCP alone under heavy loss** (the table below). The first guess was that the circuit
    breaker moved heartbeats to a stalled connection. Three ways of exempting traffic from it removed no election, and TCP
    alone has them too. Instead, a suspension that grows while the loss persists restored the latency. The likely
    mechanism is that each return to datagrams overtakes the slow connection, and the mismatch queues the backlog again.
12. **A peer's socket could deliver another sender's datagrams.** Between `bind` and `connect` it received 3,000 of 3,000
    datagrams for its port, and kept them. Without TLS only the acknowledgement number rejected them. The source is now
    compared, because draining the socket would miss a datagram that the kernel is still delivering.
13. **The protocol said that every reply is true for its attempt.** A late copy of an applied command gets
    `result_discarded`, which means "not appended": 47 times in 10,168 commands. The client has finished that command, so
    the document changed. `early_discard` checks that the reply never precedes a higher mark.
14. **The upgrade campaign ignored the changelog's order**, and 2 of 6 runs failed: an observer of 0.1.2 exits when the
    ledger's version rises. It now upgrades observers first.

Five machines, 2,000 commands/s, loss on what each replica sends; one run of 12 or 20 s each unless a range is given:

| Peer transport | Loss | Client p50 / p99, ms | Misses | Elections |
|---|---|---|---|---|
| Datagrams, fixed suspension | 0.3% | 4 / 12 | 0 | 0 |
| | 2% | 5 / 15 | 0 | 0 |
| | 5%, two runs | 102 to 176 / 776 to 1,334 | 69 to 718 | 7 to 9 |
| No circuit breaker | 5% | 16 / 566 | 64 | 9 |
| Small frames and one batch per heartbeat exempt | 5% | 185 / 1,233 | 1,122 | 10 |
| Batches of one packet exempt | 5% | 50 / 390 | 0 | 7 |
| TCP alone | 0.3% | 3 / 10 | 0 | 0 |
| | 2% | 6 / 29 | 0 | 0 |
| | 5% | 6 / 192 | 0 | 4 |
| **Datagrams, growing suspension** | 2%, four runs; the worst directly followed 5% | 3 to 15 / 12 to 89 | 0 | 0 |
| | 3.5% | 4 / 40 | 0 | 0 |
| | 5%, two runs | 10 to 12 / 210 to 327 | 0 | 2 |

Elections at 5% remain, because TCP's retransmission timeout of 200 ms exceeds the election timeout. With a bare
majority, 1% loss and 2% reordering caused one in 4 s.

### Results

No record had a violation. Half of the one-host runs in each row use TLS, and about two thirds of the attempts are
datagrams.

| Campaign | Build | Runs | Acknowledged commands | Reads |
|---|---|---|---|---|
| One host, 46 faults of all 23 kinds | 3fac37b | 24 | 2,409,389 | 316,217 |
| | 9a657c4 | 16 | 1,542,104 | 191,144 |
| One host, `--overload`, 23 faults | c59dead | 2 | 136,321 | 16,662 |
| | 9a657c4 | 2 | 114,205 | 15,498 |
| One host, rolling upgrade from 0.1.2, then 8 faults | bc74570 | 12 | 603,967 | 67,384 |
| | 9a657c4 | 16 | 854,852 | 94,224 |
| Five machines, TLS | 3fac37b | 1 | 670,243 | 95,318 |
| | 9a657c4 | 1 | 277,628 | 38,996 |
| Five machines, plaintext, a log of 48 MiB | 9a657c4 | 1 | 307,834 | 41,393 |

The runs on five machines had 1% loss, 2% duplication and 2% reordering, or more. Their faults were a killed, a paused
and a wiped leader, two partitions, one of them one-way, and a power loss of the leader and of all five. Those at 9a657c4
also blocked UDP for 4 s. In them, a fault or a requested transfer explains every election but one, in which the leader
of a bare majority lost its quorum. Under that loss, 3 of 8 transfers in a separate test timed out, as did one in each
of those two runs; a leader gives a transfer one election timeout. Followers missed the leader for that long about as often on TCP alone.

The machines had 8 cores, dedicated threads, an MTU of 1,500 and round trips of at least 2 ms. Their traffic passes
through tunnels on their own cores, so the latencies compare only with each other.

| Other check | Result |
|---|---|
| Transports, by packet counters on the leader at 3fac37b | In 7 s, 14,629 datagrams and 890 segments from clients, and 52,865 and 221 from peers. With UDP dropped for 40 s under load, TCP carried everything without a miss, and without an election until the loss was 5%. Peers returned to datagrams within 10 s. The clients had not, because their ping interval grows to 30 s. |
| 2,000 sessions with TLS on 50 machines of one core, 7,500 commands/s, a leader kill, at bc74570 and 9a657c4 | All 2 × 50 benchmarks verified, with no miss in 450,039 and 337,675 requests, and one election each. It took 36 and 17 ms, but the slowest requests took 219 and 226 ms, which was not traced. |
| A majority of wall clocks an hour ahead, through a leader kill | Log time stayed within 14 ms of the recorder's clock. |
| Sync before reply at 9a657c4, half of the commands in datagrams: io_uring with dedicated threads, AIO with `write_depth = 2`, blocking, and `--split-writes` | Each of 11,936 first replies followed at least 3 syncs, by at least 35 µs. At c59dead, by 24 µs. |
| Hot threads at the peak: 20 traces of 5 s after fix 10, and 4 of 8 s at 9a657c4, with and without TLS and a slow follower | 0 allocations and page faults on all 20 threads, and 0 blocking switches on the 15 other than `disk-log`. |
| The code against the behavior of Linux | Faults 10 and 12. A failed datagram in `sendmmsg` is skipped, a truncated one is dropped, and an ICMP error costs one call. Connected sockets on a `SO_REUSEPORT` port did not skew its distribution on Linux 7.3. A write that outlives a killed process still holds its file's lock, which the next start waits for. |

## Not shown

- The machines' power loss keeps O_DIRECT writes and tears no block, so it tests the buffered files and the recovery
  protocol. The trace shows that writes are synchronous, and only the simulator drops or tears them.
- A reply is timed at its arrival in Python, so the trace would miss one that is sent some tens of microseconds early.
- The campaign sets no limit on the delay of a refusal. By default it uses dedicated threads only with `--overload`.
- Not measured: the 500 ms of the library's overload limit, and the lower read rate while log space is low. The Java and
  Go clients were not recorded. An unmounted volume was a line in a private `/etc/fstab`, not a device.
- No run sent the 128 GiB after which a TLS connection updates its keys.
- The recorder sends only a few thousand commands/s. At the peak, only the product's own verifier checks the replies.
- The ledger model has no capacities or retention. Backup, restore and TLS roles rely on their own tests.
- A worker that takes over a client agent can still sleep in `epoll_ctl`, if it adds or removes a connection while the
  owner is stalled inside `epoll_wait`. No trace showed it.
- All runs used one kernel. Separate machines used IPv4 and no jumbo frames, and no recorded channel reached its 2^22 packets.
